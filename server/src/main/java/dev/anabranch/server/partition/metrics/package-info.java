/** Metrics and log lines about requests, task queues and workflows. */
@NullMarked
package dev.anabranch.server.partition.metrics;

import org.jspecify.annotations.NullMarked;
