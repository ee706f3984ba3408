package dev.anabranch.testkit.simulation.client;

import com.google.protobuf.Message;
import dev.anabranch.protocol.ApiException;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a call, as its client saw it. Exactly one of {@code response} and {@code error} is
 * present.
 */
public record CallRecord(
    String site,
    Message request,
    @Nullable Message response,
    @Nullable ApiException error,
    long startNanos,
    long endNanos) {}
