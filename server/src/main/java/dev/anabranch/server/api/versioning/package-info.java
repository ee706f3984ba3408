/** Temporal's worker deployment calls. The directory stores what they change. */
@NullMarked
package dev.anabranch.server.api.versioning;

import org.jspecify.annotations.NullMarked;
