/** The fold of transitions into workflow state, the decision that extends it, and views of both. */
@NullMarked
package dev.anabranch.engine.state;

import org.jspecify.annotations.NullMarked;
