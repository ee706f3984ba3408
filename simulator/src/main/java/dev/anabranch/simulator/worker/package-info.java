/** Simulated SDK workers, and the scripted workflows that they run. */
@NullMarked
package dev.anabranch.simulator.worker;

import org.jspecify.annotations.NullMarked;
