/** Loads, seals and evicts the workflows of one leader session. */
@NullMarked
package dev.anabranch.server.partition.cache;

import org.jspecify.annotations.NullMarked;
