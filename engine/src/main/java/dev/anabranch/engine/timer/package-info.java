/** Timers that workflow code starts. */
@NullMarked
package dev.anabranch.engine.timer;

import org.jspecify.annotations.NullMarked;
