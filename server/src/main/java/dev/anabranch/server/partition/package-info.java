/**
 * The leader of one partition: workflow storage, the workflow cache, the update pipeline, timers
 * and history reads. {@link dev.anabranch.server.leader.PartitionLeader} is the entry point.
 */
@NullMarked
package dev.anabranch.server.partition;

import org.jspecify.annotations.NullMarked;
