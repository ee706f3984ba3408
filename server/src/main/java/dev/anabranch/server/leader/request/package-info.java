/** The stages that make the answer to a request stand through a failover. */
@NullMarked
package dev.anabranch.server.leader.request;

import org.jspecify.annotations.NullMarked;
