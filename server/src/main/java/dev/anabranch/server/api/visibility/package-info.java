/**
 * Lists and counts runs. Each partition indexes its runs in the commits that change them, and a
 * query merges the answers of all partitions of the site.
 */
@NullMarked
package dev.anabranch.server.api.visibility;

import org.jspecify.annotations.NullMarked;
