/** The index rows that every site derives from a transition. No other engine package uses it. */
@NullMarked
package dev.anabranch.engine.index;

import org.jspecify.annotations.NullMarked;
