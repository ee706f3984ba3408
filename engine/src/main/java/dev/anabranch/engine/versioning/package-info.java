/** Worker deployment versioning: which version of the workers runs a task. */
@NullMarked
package dev.anabranch.engine.versioning;

import org.jspecify.annotations.NullMarked;
