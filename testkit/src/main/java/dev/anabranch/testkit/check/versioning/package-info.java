/** The workflows and workers of the scenario that checks worker deployment versioning. */
@NullMarked
package dev.anabranch.testkit.check.versioning;

import org.jspecify.annotations.NullMarked;
