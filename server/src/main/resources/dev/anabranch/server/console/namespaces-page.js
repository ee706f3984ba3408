import { callSite, captureFailure } from "./api.js";
import {
  createBadge,
  createElement,
  createHeading,
  createNote,
  createTable,
  formatUrl,
} from "./dom.js";
import { openFailoverDialog } from "./failover-dialog.js";
import { formatConstant, formatDuration, formatTime } from "./format.js";
import { createIncompleteNotes } from "./report-gaps.js";

/** @type {Page} */
export const namespacesPage = {
  title: "Namespaces",
  refreshes: true,
  async render(view) {
    const [status, list] = await Promise.all([
      callSite(view.site, "DescribeNamespace", { namespace: view.namespace }),
      captureFailure(callSite(view.site, "ListNamespaces", {})),
    ]);
    const records = list instanceof Error ? [status.namespace] : list.namespaces;
    const failovers = status.namespace.failovers.toReversed();
    return [
      createElement("h1", {}, "Namespaces"),
      ...createIncompleteNotes(listIncompleteReasons(view.site, status, list instanceof Error)),
      createTable(
        ["Name", "Active site", "Version", "Sites", "Automatic failover", "Retention", "Action"],
        records.map((record) => listNamespaceCells(view, record)),
      ),
      createHeading(`Failovers of ${view.namespace}`),
      failovers.length === 0
        ? createNote("The namespace has never failed over.")
        : createTable(
            [
              "Started",
              "Sites",
              "Kind",
              "Result",
              "Can roll back",
              "Stranded events recovered so far",
              "Reason",
            ],
            failovers.map((failover) => listFailoverCells(failover, status)),
          ),
    ];
  },
};

/**
 * @param {string} site
 * @param {NamespaceStatus} status
 * @param {boolean} hasListFailed
 */
function listIncompleteReasons(site, status, hasListFailed) {
  const { activeSite, name } = status.namespace;
  const reasons = hasListFailed ? ["the other namespaces cannot be listed"] : [];
  if (
    status.role === "SITE_ROLE_UNCONFIRMED" ||
    status.lags.some((lag) => lag.site === activeSite && !lag.reachable)
  ) {
    reasons.push(`${site} cannot confirm that ${name} is still active at ${activeSite}`);
  }
  if (status.unavailablePartitions.length > 0) {
    const count = `${status.unavailablePartitions.length} of ${status.partitionCount}`;
    reasons.push(`${count} partitions of ${site} are unavailable`);
  }
  return reasons;
}

/**
 * @param {View} view
 * @param {NamespaceRecord} record
 */
function listNamespaceCells(view, record) {
  const { name, pendingFailover, settings } = record;
  return [
    createElement("a", { href: formatUrl(view, "namespaces", { namespace: name }) }, name),
    pendingFailover
      ? createBadge(`moving to ${pendingFailover.targetSite}`, "warning")
      : record.activeSite,
    record.failoverVersion,
    record.sites.join(", "),
    settings.automaticFailover ? "on" : "off",
    formatDuration(parseFloat(settings.retention) * 1000),
    createElement(
      "button",
      { disabled: record.sites.length < 2, onclick: () => openFailoverDialog(view, record) },
      "Fail over…",
    ),
  ];
}

/**
 * @param {FailoverRecord} failover
 * @param {NamespaceStatus} status
 */
function listFailoverCells(failover, status) {
  const completed = failover.state === "FAILOVER_STATE_COMPLETED";
  const lagWindow = status.windows.find((entry) => entry.targetVersion === failover.targetVersion);
  const lossless = !completed || failover.kind === "FAILOVER_KIND_GRACEFUL";
  const start = lagWindow?.startTime;
  return [
    formatTime(failover.startTime),
    `${failover.sourceSite} → ${failover.targetSite}`,
    formatConstant(failover.kind),
    createBadge(formatConstant(failover.state), completed ? "good" : "bad"),
    lossless ? "nothing" : start ? `writes since ${formatTime(start)}` : "not known yet",
    lossless ? "0" : (lagWindow?.strandedEventCount ?? ""),
    failover.abortReason || failover.reason,
  ];
}
