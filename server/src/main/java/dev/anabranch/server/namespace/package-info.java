/** Namespace records: their rules, their storage, and each node's copy of them. */
@NullMarked
package dev.anabranch.server.namespace;

import org.jspecify.annotations.NullMarked;
