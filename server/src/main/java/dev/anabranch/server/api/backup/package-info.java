/** Online backup of a site, and the files from which a new site is restored. */
@NullMarked
package dev.anabranch.server.api.backup;

import org.jspecify.annotations.NullMarked;
