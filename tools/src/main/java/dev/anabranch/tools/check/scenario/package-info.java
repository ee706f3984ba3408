/** The sequences of faults that a check injects while its workload runs. */
@NullMarked
package dev.anabranch.tools.check.scenario;

import org.jspecify.annotations.NullMarked;
