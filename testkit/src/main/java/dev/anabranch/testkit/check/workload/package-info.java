/** The SDK clients and workers of a check, and the recording of their calls. */
@NullMarked
package dev.anabranch.testkit.check.workload;

import org.jspecify.annotations.NullMarked;
