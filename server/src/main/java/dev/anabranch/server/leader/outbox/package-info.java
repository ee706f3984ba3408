/**
 * Delivers the messages between workflows: child starts and results, external signals and cancels.
 */
@NullMarked
package dev.anabranch.server.leader.outbox;

import org.jspecify.annotations.NullMarked;
