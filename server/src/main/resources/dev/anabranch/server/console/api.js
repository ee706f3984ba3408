/** @returns {Promise<Deployment>} */
export function fetchDeployment() {
  return fetchJson("api/deployment", {});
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
  return fetchJson(`api/${site}/${method}`, { method: "POST", body: JSON.stringify(request) });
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
 */
async function fetchJson(path, options) {
  // fetch refuses a URL with credentials, which a relative one would inherit from the page.
  const response = await fetch(location.origin + location.pathname + path, options);
  if (!response.ok) {
    throw new Error((await response.text()).trim());
  }
  return response.json();
}
