/** What the winning branch takes over from a losing one: inputs and the results of steps. */
@NullMarked
package dev.anabranch.engine.reconciliation;

import org.jspecify.annotations.NullMarked;
