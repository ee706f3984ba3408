/** Assembles the components of a partition when this node becomes its leader. */
@NullMarked
package dev.anabranch.server.leader;

import org.jspecify.annotations.NullMarked;
