/** What connects the sites: replication, reconciliation and failover. */
@NullMarked
package dev.anabranch.server.multisite;

import org.jspecify.annotations.NullMarked;
