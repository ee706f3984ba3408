/**
 * The composition root. {@link dev.anabranch.server.node.Node} assembles everything that the
 * simulator runs, and {@link dev.anabranch.server.node.ServerProcess} adds threads, files and
 * sockets.
 */
@NullMarked
package dev.anabranch.server.node;

import org.jspecify.annotations.NullMarked;
