/** Child workflows and parent-close policies. */
@NullMarked
package dev.anabranch.engine.child;

import org.jspecify.annotations.NullMarked;
