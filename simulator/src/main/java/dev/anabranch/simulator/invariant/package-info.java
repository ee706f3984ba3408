/** One check for each promise, applied to calls, transitions and the final state. */
@NullMarked
package dev.anabranch.simulator.invariant;

import org.jspecify.annotations.NullMarked;
