import { callSite, captureFailure, fetchDeployment, fetchNodeProbes } from "./api.js";
import { MAX_DATA_AGE_MILLIS } from "./refresh.js";

const MAX_WAIT_MILLIS = 500;
// Below MAX_DATA_AGE_MILLIS, so that a silent serving node is noticed before any site seems silent.
const MAX_SERVING_NODE_SILENCE_MILLIS = 3000;

/**
 * Repeats one call, so that a slow answer delays no other data and an old one is not shown.
 *
 * @template T
 */
export class RepeatedCall {
  /** @type {T | Error} */
  #result = new Error("No answer yet.");
  #resultTime = 0;
  #requestTime = 0;
  /** @type {Promise<void> | undefined} */
  #pendingCall;
  #call;
  #maxAgeMillis;

  /** @param {() => Promise<T>} call */
  constructor(call, maxAgeMillis = MAX_DATA_AGE_MILLIS) {
    this.#maxAgeMillis = maxAgeMillis;
    this.#call = call;
  }

  getResultTime() {
    return this.#resultTime;
  }

  /** @returns {Promise<T | Error | undefined>} undefined shortly after the first request */
  async readLatest() {
    this.#pendingCall ??= this.#sendRequest();
    await Promise.race([
      this.#pendingCall,
      new Promise((resolve) => setTimeout(resolve, MAX_WAIT_MILLIS)),
    ]);
    if (Date.now() - this.#resultTime <= this.#maxAgeMillis) {
      return this.#result;
    }
    const isFirstRequest =
      this.#resultTime === 0 && Date.now() - this.#requestTime <= this.#maxAgeMillis;
    return isFirstRequest ? undefined : new Error("The site does not answer.");
  }

  async #sendRequest() {
    this.#requestTime = Date.now();
    this.#result = await captureFailure(this.#call());
    this.#resultTime = Date.now();
    this.#pendingCall = undefined;
  }
}

/** Follows the status of one site in one namespace. */
export class SiteMonitor {
  #status;
  #probes;
  #servingNodeProbe = new RepeatedCall(fetchDeployment, MAX_SERVING_NODE_SILENCE_MILLIS);

  /**
   * @param {string} site
   * @param {string} namespace
   */
  constructor(site, namespace) {
    this.site = site;
    this.#status = new RepeatedCall(() => callSite(site, "DescribeNamespace", { namespace }));
    this.#probes = new RepeatedCall(() => fetchNodeProbes(site));
  }

  /** @returns {Promise<SiteReport>} */
  async readReport() {
    const [latestStatus, probes, servingNodeProbe] = await Promise.all([
      this.#status.readLatest(),
      this.#probes.readLatest(),
      this.#servingNodeProbe.readLatest(),
    ]);
    if (servingNodeProbe instanceof Error) {
      return {
        site: this.site,
        status: undefined,
        statusTime: Date.now(),
        nodes: undefined,
        defect: undefined,
        unknownReason: `The console's node ${location.host} does not answer. Use another node.`,
      };
    }
    const nodes = probes instanceof Error ? undefined : probes;
    const silenceError = findSilentMajority(nodes ?? []);
    // The latest status can precede the loss of the quorum, so only a defect in it counts.
    const status = silenceError ?? latestStatus;
    const defect =
      latestStatus instanceof Error
        ? findDefect(status)
        : (findDefect(latestStatus) ?? findDefect(status));
    return { site: this.site, status, statusTime: this.#status.getResultTime(), nodes, defect };
  }
}

/** @param {NodeProbe[]} nodes */
function findSilentMajority(nodes) {
  const silentCount = nodes.filter((node) => !node.answers).length;
  return silentCount > 0 && 2 * silentCount >= nodes.length
    ? new Error(`${silentCount} of its ${nodes.length} nodes do not answer this console's node.`)
    : undefined;
}

/**
 * Returns the namespace record with the highest failover version, preferably the active site's.
 *
 * @param {SiteReport[]} reports
 */
export function findNewestRecord(reports) {
  return findNewestStatus(reports)?.namespace;
}

/**
 * A drained site can be stopped, so the mark is read where the newest record is.
 *
 * @param {SiteReport[]} reports
 * @param {string} site
 */
export function isDrained(reports, site) {
  return findNewestStatus(reports)?.drainedSites.includes(site) === true;
}

/** @param {SiteReport[]} reports */
function findNewestStatus(reports) {
  /** @param {NamespaceStatus} status */
  const getRank = ({ namespace, role }) =>
    2 * Number(namespace.failoverVersion) + Number(role === "SITE_ROLE_ACTIVE");
  return reports
    .flatMap(({ status }) => (status && !(status instanceof Error) ? [status] : []))
    .toSorted((first, second) => getRank(second) - getRank(first))[0];
}

/**
 * Returns why a site is not known to serve the whole namespace, or undefined if it does or has not
 * been asked yet. Only a site's own answer shows a failure: silence can be that of a link.
 *
 * @param {SiteReport["status"]} status
 * @returns {SiteReport["defect"]}
 */
function findDefect(status) {
  if (status instanceof Error) {
    return {
      label: "unreachable from here",
      reason: `${status.message} It can be running: check it from its own console.`,
    };
  }
  const unavailableCount = status?.unavailablePartitions.length;
  return status && unavailableCount
    ? {
        label: unavailableCount === status.partitionCount ? "failed" : "degraded",
        reason: `${unavailableCount} of its ${status.partitionCount} partitions are unavailable.`,
      }
    : undefined;
}
