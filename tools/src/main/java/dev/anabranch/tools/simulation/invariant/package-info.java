/** One check for each promise, applied to calls, transitions and the final state. */
@NullMarked
package dev.anabranch.tools.simulation.invariant;

import org.jspecify.annotations.NullMarked;
