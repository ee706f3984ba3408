/**
 * What happens when histories diverge: branch switches and their rollback records, rebuilds,
 * re-injection of inputs, step salvage, and the reports on them.
 */
@NullMarked
package dev.anabranch.server.multisite.reconciliation;

import org.jspecify.annotations.NullMarked;
