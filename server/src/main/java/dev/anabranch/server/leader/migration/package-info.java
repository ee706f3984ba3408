/** Converts and checks the data and backups of earlier releases. */
@NullMarked
package dev.anabranch.server.leader.migration;

import org.jspecify.annotations.NullMarked;
