/** Raft groups that replicate ranges of the node's key-value store, and their leader sessions. */
@NullMarked
package dev.anabranch.cluster.consensus;

import org.jspecify.annotations.NullMarked;
