/** The commands that run a node and manage the nodes of a site. */
@NullMarked
package dev.anabranch.cli.server;

import org.jspecify.annotations.NullMarked;
