/**
 * The nodes of a site, the placement of replicas on them, and the routing of calls to group
 * leaders. {@link dev.anabranch.cluster.membership.Membership} is the entry point.
 */
@NullMarked
package dev.anabranch.cluster.membership;

import org.jspecify.annotations.NullMarked;
