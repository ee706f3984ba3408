/** The synthetic clients, workers and network with which a standby compiles the request path. */
@NullMarked
package dev.anabranch.server.node.warmup;

import org.jspecify.annotations.NullMarked;
