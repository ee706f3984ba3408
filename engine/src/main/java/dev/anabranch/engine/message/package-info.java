/** Messages between workflows: the sender's outbox, external signals and cancels, and delivery. */
@NullMarked
package dev.anabranch.engine.message;

import org.jspecify.annotations.NullMarked;
