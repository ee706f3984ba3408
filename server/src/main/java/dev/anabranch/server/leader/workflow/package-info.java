/** Serves Temporal's workflow, task and query calls at the leader of the workflow's partition. */
@NullMarked
package dev.anabranch.server.leader.workflow;

import org.jspecify.annotations.NullMarked;
