/** The serialized events of runs, and the scans and page tokens that read them. */
@NullMarked
package dev.anabranch.server.partition.history;

import org.jspecify.annotations.NullMarked;
