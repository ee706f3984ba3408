/** Temporal's schedules: jobs that start workflows at calendar times and at intervals. */
@NullMarked
package dev.anabranch.server.api.schedule;

import org.jspecify.annotations.NullMarked;
