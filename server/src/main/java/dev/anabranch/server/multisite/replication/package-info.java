/**
 * Log shipping between sites. Each partition keeps one origin log per namespace and failover
 * version, and ships to each peer site whatever that site lacks (R5, R6).
 */
@NullMarked
package dev.anabranch.server.multisite.replication;

import org.jspecify.annotations.NullMarked;
