/** The layout of the archive of closed runs in an object store: batches and their index. */
@NullMarked
package dev.anabranch.server.archive;

import org.jspecify.annotations.NullMarked;
