/** Workflow updates: admission, the worker's protocol messages, and outcomes. */
@NullMarked
package dev.anabranch.engine.update;

import org.jspecify.annotations.NullMarked;
