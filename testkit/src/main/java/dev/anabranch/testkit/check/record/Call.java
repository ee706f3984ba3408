package dev.anabranch.testkit.check.record;

import java.time.Instant;

/** The site that served a call, and when the client sent it and received the response. */
public record Call(String site, long startMillis, long endMillis) {
  public boolean endsBefore(Call other) {
    return endMillis < other.startMillis;
  }

  @Override
  public String toString() {
    return "%s at %s+%dms"
        .formatted(site, Instant.ofEpochMilli(startMillis), endMillis - startMillis);
  }
}
