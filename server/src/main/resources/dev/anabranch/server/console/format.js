/**
 * @param {string | number} count
 * @param {string} noun
 */
export function formatCount(count, noun) {
  return `${Number(count).toLocaleString("en")} ${noun}${Number(count) === 1 ? "" : "s"}`;
}

/** @param {string | number} millis */
export function formatDuration(millis) {
  const value = Number(millis);
  /** @type {[number, string][]} */
  const units = [
    [86_400_000, "d"],
    [3_600_000, "h"],
    [60_000, "min"],
    [1000, "s"],
  ];
  const [factor, unit] = units.find(([size]) => value >= size) ?? [1, "ms"];
  return `${Number((value / factor).toFixed(1))} ${unit}`;
}

/** @param {string | undefined} timestamp */
export function formatTime(timestamp) {
  return timestamp ? `${timestamp.slice(0, 10)} ${timestamp.slice(11, 19)}\u00a0UTC` : "";
}

/**
 * Turns a constant such as STEP_OUTCOME_ROLLED_BACK into "rolled back".
 *
 * @param {string} constant
 */
export function formatConstant(constant) {
  const name = constant.replace(/^[A-Z_]+?_(TYPE|STATUS|STATE|KIND|OUTCOME|ROLE|DISPOSITION)_/, "");
  return name.replaceAll("_", " ").toLowerCase().replace("reinjected", "re-injected");
}

/** @param {PeerLag} lag */
export function formatLag(lag) {
  const amount = `${formatCount(lag.eventCount, "event")}, ${formatDuration(lag.ageMillis)}`;
  return lag.reachable ? amount : `${amount}, not answering`;
}

/**
 * Returns the site that wrote a transition.
 *
 * @param {Deployment} deployment
 * @param {TransitionId} id
 */
export function getWriterSite(deployment, id) {
  return deployment.sites[Number(id.failoverVersion) % deployment.versionIncrement] ?? "unknown";
}

/**
 * Formats a message as JSON without its empty fields, and with JSON payloads decoded.
 *
 * @param {object} message
 */
export function formatMessage(message) {
  return JSON.stringify(
    message,
    (_, value) => (isEmpty(value) ? undefined : decodePayload(value)),
    2,
  );
}

/** @param {unknown} value */
function isEmpty(value) {
  return value === "" || (typeof value === "object" && Object.keys(value ?? {}).length === 0);
}

/** @param {{metadata?: {encoding?: string}, data?: string}} value */
function decodePayload(value) {
  if (!value.data || !atob(value.metadata?.encoding ?? "").startsWith("json/")) {
    return value;
  }
  const bytes = Uint8Array.from(atob(value.data), (character) => character.charCodeAt(0));
  // The text is not parsed, because that would round large integers.
  return new TextDecoder().decode(bytes);
}
