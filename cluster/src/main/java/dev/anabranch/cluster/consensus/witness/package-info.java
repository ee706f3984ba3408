/** Peers that durably record each other's disks, and object if a restarted node's disk is old. */
@NullMarked
package dev.anabranch.cluster.consensus.witness;

import org.jspecify.annotations.NullMarked;
