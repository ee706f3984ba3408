/**
 * Matches tasks with polls. Nothing here is a source of truth: a task is part of its workflow's
 * state, and is dispatched only by a transition that starts it (R4).
 *
 * <p>A poll stays on the node that received it. If the decision that creates a task has a poll at
 * hand, it starts the task in the same commit. Otherwise the task enters the partition's backlog:
 *
 * <pre>
 * partition leader --offer--> rendezvous node --assign or fetch--> node of the poll
 *        ^                                                                |
 *        +----------------------------- start ----------------------------+
 * </pre>
 *
 * <p>Any message can be lost and any node can restart. A leader repeats its offers until the tasks
 * start, and a rendezvous node repeats its announcement until its hints are taken.
 */
@NullMarked
package dev.anabranch.server.leader.matching;

import org.jspecify.annotations.NullMarked;
