/** Metrics and log lines about requests, task queues and workflows. */
@NullMarked
package dev.anabranch.server.metrics;

import org.jspecify.annotations.NullMarked;
