/** The lease that makes one site active for a namespace, and the failovers that move it. */
@NullMarked
package dev.anabranch.server.multisite.failover;

import org.jspecify.annotations.NullMarked;
