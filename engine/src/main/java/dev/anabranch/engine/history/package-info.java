/** The history tree of a workflow ID: transition order, branches and fork points. */
@NullMarked
package dev.anabranch.engine.history;

import org.jspecify.annotations.NullMarked;
