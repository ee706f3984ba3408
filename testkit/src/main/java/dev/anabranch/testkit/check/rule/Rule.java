package dev.anabranch.testkit.check.rule;

import dev.anabranch.testkit.check.record.CheckRecord;
import java.util.List;

/** A property that a correct deployment gives every record. */
interface Rule {
  /** Returns a description of each violation, with the evidence. */
  List<String> findViolations(CheckRecord record);
}
