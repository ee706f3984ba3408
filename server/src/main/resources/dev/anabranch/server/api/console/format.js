// Random, so that no text of a user can imitate it.
const PAYLOAD_MARKER = `payload-${crypto.getRandomValues(new Uint32Array(4)).join("")}-`;
const MAX_INDENT_DEPTH = 40;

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
  return lag.reachable ? amount : `${amount}; link down`;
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
 * Formats a message as JSON without its empty fields, and with payloads decoded. A payload
 * whose text is not JSON keeps its whitespace.
 *
 * @param {object} message
 */
export function formatMessage(message) {
  /** @type {string[]} */
  const payloads = [];
  const json = JSON.stringify(message, (_, value) =>
    isEmpty(value) ? undefined : decodePayload(value, payloads),
  );
  const marker = new RegExp(`"${PAYLOAD_MARKER}(\\d+)"`, "g");
  const jsonWithValidPayloads = (json ?? "").replace(marker, (match, index) => {
    const text = payloads[index] ?? "";
    return isJson(text) ? text : match;
  });
  return indentJson(jsonWithValidPayloads).replace(marker, (_, index) => payloads[index] ?? "");
}

/** @param {string} text */
function isJson(text) {
  try {
    JSON.parse(text);
    return true;
  } catch {
    return false;
  }
}

/**
 * Indents without parsing, which would round large integers.
 *
 * @param {string} json
 */
function indentJson(json) {
  let depth = 0;
  const startLine = () => `\n${"  ".repeat(Math.min(Math.max(0, depth), MAX_INDENT_DEPTH))}`;
  return json.replace(/"(?:[^"\\]|\\.)*"|\{\s*\}|\[\s*\]|[{}[\],:]|\s+/g, (token) => {
    switch (token) {
      case "{":
      case "[":
        depth++;
        return token + startLine();
      case "}":
      case "]":
        depth--;
        return startLine() + token;
      case ",":
        return token + startLine();
      case ":":
        return ": ";
      default:
        return token.trim();
    }
  });
}

/** @param {unknown} value */
function isEmpty(value) {
  return value === "" || (typeof value === "object" && Object.keys(value ?? {}).length === 0);
}

/**
 * Adds the text of a JSON, null or binary payload to `payloads`, and returns a marker with its index.
 *
 * @param {{metadata?: {encoding?: string}, data?: string}} value
 * @param {string[]} payloads
 */
function decodePayload(value, payloads) {
  const encoding = atob(value?.metadata?.encoding ?? "");
  if (!/^(json\/|binary\/(null|plain)$)/.test(encoding)) {
    return value;
  }
  const bytes = Uint8Array.from(atob(value.data ?? ""), (character) => character.charCodeAt(0));
  const text =
    encoding === "binary/null"
      ? "null"
      : encoding === "binary/plain"
        ? formatBytes(bytes)
        : unescapeLetters(new TextDecoder().decode(bytes));
  return `${PAYLOAD_MARKER}${payloads.push(text) - 1}`;
}

/** @param {Uint8Array} bytes */
function formatBytes(bytes) {
  const text = new TextDecoder().decode(bytes);
  const content = /[\p{C}\ufffd]/u.test(text)
    ? Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join(" ")
    : JSON.stringify(text);
  return `<${formatCount(bytes.length, "byte")}: ${content}>`;
}

/**
 * Replaces the escapes of visible characters outside ASCII, which Python's SDK writes for all of them.
 *
 * @param {string} json
 */
function unescapeLetters(json) {
  if (!isJson(json)) {
    return json;
  }
  return json.replace(/\\\\|(?:\\u[\da-f]{4})+/gi, (escapes) =>
    escapes === "\\\\"
      ? escapes
      : JSON.stringify(JSON.parse(`"${escapes}"`))
          .slice(1, -1)
          .replace(/\p{C}/gu, (character) =>
            character
              .split("")
              .map((unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`)
              .join(""),
          ),
  );
}
