/** Namespace records: their rules, each node's copy of them, and Temporal's calls for them. */
@NullMarked
package dev.anabranch.server.namespace;

import org.jspecify.annotations.NullMarked;
