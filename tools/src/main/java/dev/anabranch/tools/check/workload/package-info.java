/** The SDK clients and workers of a check, and the recording of their calls. */
@NullMarked
package dev.anabranch.tools.check.workload;

import org.jspecify.annotations.NullMarked;
