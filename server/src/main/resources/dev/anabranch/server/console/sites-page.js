import { callSite, captureFailure } from "./api.js";
import { createBadge, createElement, createFactList, createHeading, createNote } from "./dom.js";
import { formatConstant, formatCount, formatDuration, formatLag } from "./format.js";
import { createLagChart, recordLags } from "./lag-chart.js";

/** @type {Record<string, Tone>} */
const ROLE_TONES = { SITE_ROLE_ACTIVE: "good", SITE_ROLE_STANDBY: "muted" };

/** @type {Page} */
export const sitesPage = {
  title: "Sites",
  refreshes: true,
  async render(view) {
    const request = { namespace: view.namespace };
    const { namespace } = await callSite(view.deployment.site, "DescribeNamespace", request);
    const cards = await Promise.all(
      namespace.sites.map(async (site) => {
        const [status, nodes] = await Promise.all([
          captureFailure(callSite(site, "DescribeNamespace", request)),
          captureFailure(callSite(site, "ListNodes", {})),
        ]);
        if (site === namespace.activeSite && !(status instanceof Error)) {
          recordLags(view.namespace, status.lags);
        }
        return createSiteCard(site, status, nodes);
      }),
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

/**
 * @param {string} site
 * @param {NamespaceStatus | Error} status
 * @param {SiteStatus | Error} nodes
 */
function createSiteCard(site, status, nodes) {
  const [badge, body] =
    status instanceof Error
      ? [createBadge("unreachable", "bad"), createNote(status.message)]
      : [
          createBadge(formatConstant(status.role), ROLE_TONES[status.role] ?? "warning"),
          createFactList(listFacts(status, nodes)),
        ];
  const heading = createElement("h2", {}, `${site} `, badge);
  return createElement("section", { className: "card" }, heading, body);
}

/**
 * @param {NamespaceStatus} status
 * @param {SiteStatus | Error} nodes
 */
function listFacts(status, nodes) {
  const { lease, partitionCount, reconciliation } = status;
  /** @type {[string, Content][]} */
  const facts = [];
  if (!(nodes instanceof Error)) {
    const members = nodes.nodes.filter((node) => node.member.state !== "MEMBER_STATE_REMOVED");
    facts.push([
      "Nodes",
      `${members.filter((node) => node.live).length} of ${members.length} live`,
    ]);
  }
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
      ["Quarantined", formatCount(reconciliation.quarantinedCount, "workflow")],
    );
  }
  for (const lag of status.lags) {
    if (status.role === "SITE_ROLE_ACTIVE") {
      facts.push([`${lag.site} lacks`, formatLag(lag)]);
    } else if (Number(lag.eventCount) > 0) {
      facts.push([`Unacknowledged by ${lag.site}`, formatCount(lag.eventCount, "event")]);
    }
  }
  return facts;
}
