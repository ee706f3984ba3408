/** Serves workflow updates and update-with-start. */
@NullMarked
package dev.anabranch.server.update;

import org.jspecify.annotations.NullMarked;
