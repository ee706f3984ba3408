import { callSite } from "./api.js";
import { createBadge, createElement, createFactList, createHeading, createNote } from "./dom.js";
import { formatConstant, formatCount, formatDuration, formatLag } from "./format.js";
import { createLagChart, recordLags } from "./lag-chart.js";
import { findNewestRecord, isDrained, SiteMonitor } from "./site-status.js";

const HIGH_LAG_MILLIS = 2000;
const MIN_OVERDUE_MILLIS = 6000;
/** @type {Record<string, Tone>} */
const ROLE_TONES = { SITE_ROLE_ACTIVE: "good", SITE_ROLE_STANDBY: "muted" };

/** @type {WeakMap<View, SiteMonitor[]>} */
const monitorsByView = new WeakMap();

/** @type {Page} */
export const sitesPage = {
  title: "Sites",
  refreshes: true,
  async render(view) {
    const monitors = monitorsByView.get(view) ?? (await createMonitors(view));
    const ownReports = await Promise.all(monitors.map((monitor) => monitor.readReport()));
    // Each monitor probes the serving node itself, and one can notice its silence a refresh earlier.
    const unknownReport = ownReports.find((report) => report.unknownReason);
    const reports = ownReports.map((report) =>
      unknownReport ? { ...unknownReport, site: report.site } : report,
    );
    const record = findNewestRecord(reports);
    if (record) {
      updateMonitors(view, record.sites);
    }
    const activeReport = reports.find((report) => report.site === record?.activeSite);
    const lags = activeReport ? listCompleteLags(activeReport) : [];
    const sampleTime = activeReport && lags.length > 0 ? activeReport.statusTime : Date.now();
    recordLags(view.namespace, sampleTime, lags);
    const cards = reports.map((report) =>
      createSiteCard(
        isSuperseded(report, record) ? { ...report, status: undefined } : report,
        lags.find((lag) => lag.site === report.site),
        isDrained(reports, report.site),
      ),
    );
    return [
      createElement("h1", {}, `Sites of namespace ${view.namespace}`),
      createElement("div", { className: "cards" }, ...cards),
      createHeading("Replication lag"),
      createNote(
        "The age of the oldest event that a standby site lacks, since this page was opened. " +
          "A forced failover can roll back that much. A gap in a line means that the lag is unknown.",
      ),
      createLagChart(view.namespace, view.deployment.sites),
    ];
  },
};

/** @param {View} view */
async function createMonitors(view) {
  const { namespace } = await callSite(view.deployment.site, "DescribeNamespace", {
    namespace: view.namespace,
  });
  return updateMonitors(view, namespace.sites);
}

/**
 * @param {View} view
 * @param {string[]} sites
 */
function updateMonitors(view, sites) {
  const monitors = sites.map(
    (site) =>
      monitorsByView.get(view)?.find((monitor) => monitor.site === site) ??
      new SiteMonitor(site, view.namespace),
  );
  monitorsByView.set(view, monitors);
  return monitors;
}

/**
 * Returns whether the latest status of a site says "active" although another site has taken over.
 *
 * @param {SiteReport} report
 * @param {NamespaceRecord | undefined} record
 */
function isSuperseded({ site, status }, record) {
  return (
    !(status instanceof Error) && status?.role === "SITE_ROLE_ACTIVE" && site !== record?.activeSite
  );
}

/**
 * Returns no lags if a partition is unavailable, because the totals omit it.
 *
 * @param {SiteReport} report
 */
function listCompleteLags({ status, defect }) {
  return defect || status instanceof Error || status?.role !== "SITE_ROLE_ACTIVE"
    ? []
    : status.lags;
}

/**
 * @param {SiteReport} report
 * @param {PeerLag | undefined} lag what the site lacks, according to the active site
 * @param {boolean} hasDrainMark
 */
function createSiteCard({ site, status, nodes, defect, unknownReason }, lag, hasDrainMark) {
  const heading = createElement("h2", {}, `${site} `);
  const card = createElement("section", { className: "card" }, heading);
  if (unknownReason) {
    heading.append(createBadge("unknown", "warning"));
    card.append(createElement("p", { className: "warning" }, unknownReason));
    return card;
  }
  /** @type {[string, Content][]} */
  const facts = nodes ? [["Nodes", describeNodes(nodes)]] : [];
  if (defect) {
    heading.append(createBadge(defect.label, "bad"));
    card.append(createElement("p", { className: "bad" }, defect.reason));
  }
  if (status && !(status instanceof Error)) {
    facts.push(...listFacts(status));
    if (!defect) {
      heading.append(
        createBadge(formatConstant(status.role), ROLE_TONES[status.role] ?? "warning"),
      );
    }
    if (!lag && status.role === "SITE_ROLE_STANDBY") {
      card.append(createElement("p", { className: "lag warning" }, "Lag unknown"));
    }
  }
  if (hasDrainMark) {
    heading.append(" ", createBadge("drained", "warning"));
  }
  if (lag) {
    const isCurrent = !defect && lag.reachable && Number(lag.ageMillis) < HIGH_LAG_MILLIS;
    card.append(
      createElement(
        "p",
        { className: `lag ${isCurrent ? "good" : "bad"}` },
        `Lacks ${formatLag(lag)}`,
      ),
    );
  }
  card.append(status || defect ? createFactList(facts) : createNote("Loading…"));
  return card;
}

/** @param {NodeProbe[]} nodes */
function describeNodes(nodes) {
  const silentNames = nodes.filter((node) => !node.answers).map((node) => node.name);
  const count = `${nodes.length - silentNames.length} of ${nodes.length} answer`;
  return silentNames.length === 0
    ? count
    : createElement("span", { className: "bad" }, `${count}; no answer: ${silentNames.join(", ")}`);
}

/** @param {NamespaceStatus} status */
function listFacts(status) {
  const { lease, partitionCount, reconciliation } = status;
  /** @type {[string, Content][]} */
  const facts = [];
  const availableCount = partitionCount - status.unavailablePartitions.length;
  facts.push(["Partitions", `${availableCount} of ${partitionCount} available`]);
  if (lease && status.role !== "SITE_ROLE_STANDBY") {
    const grants = `${lease.grantCount} of ${formatCount(lease.voterCount, "voter")}`;
    facts.push(["Lease", `${formatDuration(lease.remainingMillis)} left, ${grants}`]);
  }
  if (reconciliation) {
    facts.push(
      ["Rebuilding", formatCount(reconciliation.rebuildingCount, "workflow")],
      ["To re-inject", formatCount(reconciliation.pendingInputCount, "input")],
      ["Late", formatCount(reconciliation.lateSignalCount, "signal")],
      ["Dropped", formatCount(reconciliation.droppedInputCount, "input")],
      ["Quarantined", formatCount(reconciliation.quarantinedCount, "workflow")],
    );
  } else {
    facts.push(["Reconciliation", "unknown"]);
  }
  for (const lag of status.lags) {
    // A standby learns the positions of its peers every 2 s, so recent events always seem missing.
    const isOverdue = !lag.reachable || Number(lag.ageMillis) >= MIN_OVERDUE_MILLIS;
    if (status.role !== "SITE_ROLE_ACTIVE" && Number(lag.eventCount) > 0 && isOverdue) {
      const prefix = availableCount < partitionCount ? "at least " : "";
      facts.push([
        `Stored here, not yet at ${lag.site}`,
        prefix + formatCount(lag.eventCount, "event"),
      ]);
    }
  }
  return facts;
}
