/**
 * The history trees as replication uses them: storing and applying the transitions of other sites,
 * and reading snapshots and branches for those sites.
 */
@NullMarked
package dev.anabranch.server.multisite.replication.standby;

import org.jspecify.annotations.NullMarked;
