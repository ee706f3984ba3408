/** Temporal's batch operations: jobs that apply one call to each run of a query or a list. */
@NullMarked
package dev.anabranch.server.api.batch;

import org.jspecify.annotations.NullMarked;
