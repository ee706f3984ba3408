/** The timer rows of sealed workflows, in the order of their deadlines. */
@NullMarked
package dev.anabranch.server.partition.timer;

import org.jspecify.annotations.NullMarked;
