/**
 * Archives closed runs, deletes them when their retention ends, and frees the rows of deleted runs.
 */
@NullMarked
package dev.anabranch.server.partition.retention;

import org.jspecify.annotations.NullMarked;
