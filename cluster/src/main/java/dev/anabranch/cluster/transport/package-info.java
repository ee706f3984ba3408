/** Typed calls and messages between nodes, on top of an exchangeable network of frames. */
@NullMarked
package dev.anabranch.cluster.transport;

import org.jspecify.annotations.NullMarked;
