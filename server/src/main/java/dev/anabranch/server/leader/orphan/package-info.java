/** Asks the ancestors of a run whether it is an orphan that no command has reached. */
@NullMarked
package dev.anabranch.server.leader.orphan;

import org.jspecify.annotations.NullMarked;
