/**
 * Work that the server runs itself. A job is stored as a run without workflow tasks, so it
 * replicates, fails over, is listed and is deleted like any other run.
 */
@NullMarked
package dev.anabranch.server.api.job;

import org.jspecify.annotations.NullMarked;
