/**
 * Peers that durably record each other's disks, and attest that a restarted node's disk is current.
 */
@NullMarked
package dev.anabranch.cluster.consensus.witness;

import org.jspecify.annotations.NullMarked;
