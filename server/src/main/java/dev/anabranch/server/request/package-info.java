/** The stages that make the answer to a request stand through a failover. */
@NullMarked
package dev.anabranch.server.request;

import org.jspecify.annotations.NullMarked;
