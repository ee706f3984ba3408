// Above the timeouts of the node, so that its error arrives first.
const READ_TIMEOUT_MILLIS = 12_000;
const FAILOVER_TIMEOUT_MILLIS = 65_000;

/** @returns {Promise<Deployment>} */
export function fetchDeployment() {
  return fetchJson("api/deployment", {}, READ_TIMEOUT_MILLIS);
}

/**
 * Calls an API method at a site. The serving node relays the call if the site is another.
 *
 * @template {keyof Responses} M
 * @param {string} site
 * @param {M} method
 * @param {object} request
 * @returns {Promise<Responses[M]>}
 */
export function callSite(site, method, request) {
  const timeoutMillis =
    method === "FailoverNamespace" ? FAILOVER_TIMEOUT_MILLIS : READ_TIMEOUT_MILLIS;
  return fetchJson(
    `api/${site}/${method}`,
    { method: "POST", body: JSON.stringify(request) },
    timeoutMillis,
  );
}

/**
 * Returns which nodes of a site answer the serving node. That needs no quorum at the site.
 *
 * @param {string} site
 * @returns {Promise<NodeProbe[]>}
 */
export function fetchNodeProbes(site) {
  return fetchJson(`api/nodes/${site}`, {}, READ_TIMEOUT_MILLIS);
}

/**
 * Returns the result of a call, or its failure, for data that a page can do without.
 *
 * @template T
 * @param {Promise<T>} call
 * @returns {Promise<T | Error>}
 */
export function captureFailure(call) {
  return call.catch((failure) => (failure instanceof Error ? failure : new Error(failure)));
}

/**
 * @param {string} path
 * @param {RequestInit} options
 * @param {number} timeoutMillis
 */
async function fetchJson(path, options, timeoutMillis) {
  const signal = AbortSignal.timeout(timeoutMillis);
  // fetch refuses a URL with credentials, which a relative one would inherit from the page.
  const url = location.origin + location.pathname + path;
  const response = await fetch(url, { ...options, signal }).catch(() => {
    throw new Error(`The node at ${location.host} does not answer.`);
  });
  if (!response.ok) {
    throw new Error((await response.text()).trim());
  }
  return response.json();
}
