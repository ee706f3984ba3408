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
import { RepeatedCall } from "./site-status.js";

/** @type {WeakMap<View, RepeatedCall<Responses["ListNamespaces"]>[]>} */
const listCallsByView = new WeakMap();

/** @type {Page} */
export const namespacesPage = {
  title: "Namespaces",
  refreshes: true,
  async render(view) {
    const [status, list, siteLists] = await Promise.all([
      callSite(view.site, "DescribeNamespace", { namespace: view.namespace }),
      captureFailure(callSite(view.site, "ListNamespaces", {})),
      readSiteLists(view),
    ]);
    const records = list instanceof Error ? [status.namespace] : list.namespaces;
    const unconfirmedRecords = records.filter(
      (record) =>
        (record.name === view.namespace && isActiveSiteUnconfirmed(status)) ||
        (!(list instanceof Error) && !isConfirmedBySites(record, siteLists)),
    );
    const failovers = status.namespace.failovers.toReversed();
    return [
      createElement("h1", {}, "Namespaces"),
      ...createIncompleteNotes(
        listIncompleteReasons(view.site, status, unconfirmedRecords, list instanceof Error),
      ),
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
 * Returns the namespace records of each site that answers.
 *
 * @param {View} view
 */
async function readSiteLists(view) {
  const { sites } = view.deployment;
  const calls =
    listCallsByView.get(view) ??
    sites.map((site) => new RepeatedCall(() => callSite(site, "ListNamespaces", {})));
  listCallsByView.set(view, calls);
  const lists = await Promise.all(calls.map((call) => call.readLatest()));
  return new Map(
    sites.map((site, index) => {
      const list = lists[index];
      const records = list === undefined || list instanceof Error ? [] : list.namespaces;
      return [site, new Map(records.map((record) => [record.name, record]))];
    }),
  );
}

/**
 * Returns whether the active site and a majority of the namespace's sites answer, and none of them
 * knows a later failover.
 *
 * @param {NamespaceRecord} record
 * @param {Map<string, Map<string, NamespaceRecord>>} siteLists
 */
function isConfirmedBySites({ name, sites, activeSite, failoverVersion }, siteLists) {
  const copies = sites.flatMap((site) => siteLists.get(site)?.get(name) ?? []);
  return (
    siteLists.get(activeSite)?.has(name) === true &&
    2 * copies.length > sites.length &&
    copies.every((copy) => Number(copy.failoverVersion) <= Number(failoverVersion))
  );
}

/** @param {NamespaceStatus} status */
function isActiveSiteUnconfirmed({ role, lags, namespace }) {
  return (
    role === "SITE_ROLE_UNCONFIRMED" ||
    lags.some((lag) => lag.site === namespace.activeSite && !lag.reachable)
  );
}

/**
 * @param {string} site
 * @param {NamespaceStatus} status
 * @param {NamespaceRecord[]} unconfirmedRecords
 * @param {boolean} hasListFailed
 */
function listIncompleteReasons(site, status, unconfirmedRecords, hasListFailed) {
  const reasons = hasListFailed ? ["the other namespaces cannot be listed"] : [];
  for (const [activeSite, records] of Map.groupBy(
    unconfirmedRecords,
    (record) => record.activeSite,
  )) {
    const names = records.map((record) => record.name).join(", ");
    const verb = records.length === 1 ? "is" : "are";
    reasons.push(`${site} cannot confirm that ${names} ${verb} still active at ${activeSite}`);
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
