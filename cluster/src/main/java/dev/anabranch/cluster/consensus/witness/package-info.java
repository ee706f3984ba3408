/**
 * Peers that durably note each other's disks, and vouch that a restarted node's disk is current.
 */
@NullMarked
package dev.anabranch.cluster.consensus.witness;

import org.jspecify.annotations.NullMarked;
