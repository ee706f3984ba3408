/** The life cycle of a run: start, close, succession, cancellation, reset and deletion. */
@NullMarked
package dev.anabranch.engine.run;

import org.jspecify.annotations.NullMarked;
