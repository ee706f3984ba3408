/** The Raft protocol of one group, without I/O, threads or timers. */
@NullMarked
package dev.anabranch.cluster.consensus.raft;

import org.jspecify.annotations.NullMarked;
