/** The HTTP listener of a node: health, readiness, metrics and the routes that others add. */
@NullMarked
package dev.anabranch.server.api.http;

import org.jspecify.annotations.NullMarked;
