/** Workflow tasks: scheduling, starting, completion, failure and buffered events. */
@NullMarked
package dev.anabranch.engine.task;

import org.jspecify.annotations.NullMarked;
