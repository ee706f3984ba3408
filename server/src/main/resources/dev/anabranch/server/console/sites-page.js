import { callSite } from "./api.js";
import { createBadge, createElement, createFactList, createHeading, createNote } from "./dom.js";
import { formatConstant, formatCount, formatDuration, formatLag } from "./format.js";
import { createLagChart, recordLags } from "./lag-chart.js";
import { SiteMonitor } from "./site-status.js";

const HIGH_LAG_MILLIS = 2000;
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
    const reports = await Promise.all(monitors.map((monitor) => monitor.readReport()));
    const lags = reports.flatMap(({ status }) =>
      status && !(status instanceof Error) && status.role === "SITE_ROLE_ACTIVE" ? status.lags : [],
    );
    recordLags(view.namespace, lags);
    const cards = reports.map((report) =>
      createSiteCard(
        report,
        lags.find((lag) => lag.site === report.site),
      ),
    );
    return [
      createElement("h1", {}, `Sites of namespace ${view.namespace}`),
      createElement("div", { className: "cards" }, ...cards),
      createHeading("Replication lag"),
      createNote(
        "The age of the oldest event that a standby site lacks, since this page was opened. " +
          "A forced failover can roll back that much.",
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
  const monitors = namespace.sites.map((site) => new SiteMonitor(site, view.namespace));
  monitorsByView.set(view, monitors);
  return monitors;
}

/**
 * @param {SiteReport} report
 * @param {PeerLag | undefined} lag what the site lacks, according to the active site
 */
function createSiteCard({ site, status, nodes, defect }, lag) {
  const heading = createElement("h2", {}, `${site} `);
  const card = createElement("section", { className: "card" }, heading);
  /** @type {[string, Content][]} */
  const facts = nodes ? [["Nodes", describeNodes(nodes)]] : [];
  if (defect) {
    heading.append(createBadge("failed", "bad"));
    card.append(createElement("p", { className: "bad" }, defect));
  }
  if (status && !(status instanceof Error)) {
    facts.push(...listFacts(status));
    if (!defect) {
      heading.append(
        createBadge(formatConstant(status.role), ROLE_TONES[status.role] ?? "warning"),
      );
    }
    if (!lag && status.role !== "SITE_ROLE_ACTIVE") {
      card.append(createElement("p", { className: "lag warning" }, "Lag unknown"));
    }
  }
  if (lag) {
    const isCurrent = lag.reachable && Number(lag.ageMillis) < HIGH_LAG_MILLIS;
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
    : createElement("span", { className: "bad" }, `${count}; down: ${silentNames.join(", ")}`);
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
  }
  for (const lag of status.lags) {
    if (status.role !== "SITE_ROLE_ACTIVE" && Number(lag.eventCount) > 0) {
      facts.push([`Unacknowledged by ${lag.site}`, formatCount(lag.eventCount, "event")]);
    }
  }
  return facts;
}
