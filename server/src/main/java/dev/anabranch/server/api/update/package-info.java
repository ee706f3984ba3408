/** Serves workflow updates and update-with-start. */
@NullMarked
package dev.anabranch.server.api.update;

import org.jspecify.annotations.NullMarked;
