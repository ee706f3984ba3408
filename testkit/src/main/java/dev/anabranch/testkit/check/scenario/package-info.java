/** The sequences of faults that a check injects while its workload runs. */
@NullMarked
package dev.anabranch.testkit.check.scenario;

import org.jspecify.annotations.NullMarked;
