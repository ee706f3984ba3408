/** The node's write-ahead log: checksummed records in segment files, with group commit. */
@NullMarked
package dev.anabranch.cluster.wal;

import org.jspecify.annotations.NullMarked;
