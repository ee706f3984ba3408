/** Temporal's HTTP API: the gRPC methods as JSON, at the paths that their descriptors name. */
@NullMarked
package dev.anabranch.server.api.rest;

import org.jspecify.annotations.NullMarked;
