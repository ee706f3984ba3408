/** What clients and workers observed during a check, and what the deployment published. */
@NullMarked
package dev.anabranch.testkit.check.record;

import org.jspecify.annotations.NullMarked;
