/** The calls that read the archive of closed runs, and that remove runs from it. */
@NullMarked
package dev.anabranch.server.api.archive;

import org.jspecify.annotations.NullMarked;
