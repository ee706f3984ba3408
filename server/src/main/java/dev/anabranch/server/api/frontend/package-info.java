/** Accepts client calls on any node and routes them to the leader of the workflow's partition. */
@NullMarked
package dev.anabranch.server.api.frontend;

import org.jspecify.annotations.NullMarked;
