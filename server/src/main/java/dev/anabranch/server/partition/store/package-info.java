/** The keys and rows that a partition stores for a workflow. */
@NullMarked
package dev.anabranch.server.partition.store;

import org.jspecify.annotations.NullMarked;
