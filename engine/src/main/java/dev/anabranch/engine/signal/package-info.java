/** Signals from clients, and signal-with-start. */
@NullMarked
package dev.anabranch.engine.signal;

import org.jspecify.annotations.NullMarked;
