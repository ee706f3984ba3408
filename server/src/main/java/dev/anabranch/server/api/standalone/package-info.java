/** Temporal's calls for standalone activities, each of which is stored as a hidden run. */
@NullMarked
package dev.anabranch.server.api.standalone;

import org.jspecify.annotations.NullMarked;
