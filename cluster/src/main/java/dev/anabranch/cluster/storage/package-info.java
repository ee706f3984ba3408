/** Files and the key-value store, as interfaces and on the file system and RocksDB. */
@NullMarked
package dev.anabranch.cluster.storage;

import org.jspecify.annotations.NullMarked;
