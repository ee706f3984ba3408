package dev.anabranch.simulator;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of one random simulation.
 *
 * @param traceHash equal in every execution of the same seed on the same code
 * @param failure null if every invariant held
 */
public record SeedResult(
    long seed, long traceHash, Coverage coverage, @Nullable Throwable failure) {}
