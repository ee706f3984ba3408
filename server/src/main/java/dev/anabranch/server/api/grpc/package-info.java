/** Adapts gRPC connections to the socket-free client API. */
@NullMarked
package dev.anabranch.server.api.grpc;

import org.jspecify.annotations.NullMarked;
