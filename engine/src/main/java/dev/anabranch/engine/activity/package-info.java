/** Activities: attempts, retries, timeouts, heartbeats, cancellation and operator controls. */
@NullMarked
package dev.anabranch.engine.activity;

import org.jspecify.annotations.NullMarked;
