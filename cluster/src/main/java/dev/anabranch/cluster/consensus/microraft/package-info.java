/** A replicated log that MicroRaft implements. */
@NullMarked
package dev.anabranch.cluster.consensus.microraft;

import org.jspecify.annotations.NullMarked;
