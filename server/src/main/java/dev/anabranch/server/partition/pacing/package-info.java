/** Delays background work and workflow loads, so that steps in progress go first. */
@NullMarked
package dev.anabranch.server.partition.pacing;

import org.jspecify.annotations.NullMarked;
