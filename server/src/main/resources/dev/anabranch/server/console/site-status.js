import { callSite, captureFailure, fetchNodeProbes } from "./api.js";
import { MAX_DATA_AGE_MILLIS } from "./refresh.js";

const MAX_WAIT_MILLIS = 500;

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

  /** @param {() => Promise<T>} call */
  constructor(call) {
    this.#call = call;
  }

  /** @returns {Promise<T | Error | undefined>} undefined shortly after the first request */
  async readLatest() {
    this.#pendingCall ??= this.#sendRequest();
    await Promise.race([
      this.#pendingCall,
      new Promise((resolve) => setTimeout(resolve, MAX_WAIT_MILLIS)),
    ]);
    if (Date.now() - this.#resultTime <= MAX_DATA_AGE_MILLIS) {
      return this.#result;
    }
    const isFirstRequest =
      this.#resultTime === 0 && Date.now() - this.#requestTime <= MAX_DATA_AGE_MILLIS;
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
    const [status, probes] = await Promise.all([
      this.#status.readLatest(),
      this.#probes.readLatest(),
    ]);
    const nodes = probes instanceof Error ? undefined : probes;
    return { site: this.site, status, nodes, defect: findDefect(status, nodes ?? []) };
  }
}

/**
 * Returns why a site cannot serve the whole namespace, or undefined if it can or is not known yet.
 *
 * @param {SiteReport["status"]} status
 * @param {NodeProbe[]} nodes
 */
function findDefect(status, nodes) {
  const silentCount = nodes.filter((node) => !node.answers).length;
  if (silentCount > 0 && 2 * silentCount >= nodes.length) {
    return `No quorum: ${silentCount} of its ${nodes.length} nodes do not answer.`;
  }
  if (status instanceof Error) {
    return status.message;
  }
  return status && status.unavailablePartitions.length > 0
    ? `${status.unavailablePartitions.length} of its ${status.partitionCount} partitions are unavailable.`
    : undefined;
}
