/** Moves transitions between rows and the history blocks in a partition's pages. */
@NullMarked
package dev.anabranch.server.partition.packing;

import org.jspecify.annotations.NullMarked;
