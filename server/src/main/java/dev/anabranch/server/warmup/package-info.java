/** The synthetic clients, workers and network with which a standby compiles the request path. */
@NullMarked
package dev.anabranch.server.warmup;

import org.jspecify.annotations.NullMarked;
