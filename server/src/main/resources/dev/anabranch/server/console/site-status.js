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
class RepeatedCall {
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
    // The latest status can precede the loss of the quorum.
    const status = findQuorumError(nodes ?? []) ?? latestStatus;
    const statusTime = this.#status.getResultTime();
    return { site: this.site, status, statusTime, nodes, defect: findDefect(status) };
  }
}

/** @param {NodeProbe[]} nodes */
function findQuorumError(nodes) {
  const silentCount = nodes.filter((node) => !node.answers).length;
  return silentCount > 0 && 2 * silentCount >= nodes.length
    ? new Error(`No quorum: ${silentCount} of its ${nodes.length} nodes do not answer.`)
    : undefined;
}

/**
 * Returns the namespace record with the highest failover version, preferably the active site's.
 *
 * @param {SiteReport[]} reports
 */
export function findNewestRecord(reports) {
  /** @param {NamespaceStatus} status */
  const getRank = ({ namespace, role }) =>
    2 * Number(namespace.failoverVersion) + Number(role === "SITE_ROLE_ACTIVE");
  return reports
    .flatMap(({ status }) => (status && !(status instanceof Error) ? [status] : []))
    .toSorted((first, second) => getRank(second) - getRank(first))[0]?.namespace;
}

/**
 * Returns why a site cannot serve the whole namespace, or undefined if it can or is not known yet.
 *
 * @param {SiteReport["status"]} status
 */
function findDefect(status) {
  if (status instanceof Error) {
    return status.message;
  }
  return status && status.unavailablePartitions.length > 0
    ? `${status.unavailablePartitions.length} of its ${status.partitionCount} partitions are unavailable.`
    : undefined;
}
