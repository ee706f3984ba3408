import { callSite } from "./api.js";
import {
  createBadge,
  createElement,
  createNote,
  createPager,
  createRow,
  createTable,
} from "./dom.js";
import { formatConstant, formatDuration } from "./format.js";

const HEADERS = [
  "Task queue",
  "Type",
  "Workers",
  "Backlog",
  "Age",
  "Added/s",
  "Started/s",
  "Limits",
];
const MAX_LISTED_KEYS = 5;

/** @type {Page} */
export const queuesPage = {
  title: "Task queues",
  refreshes: true,
  async render(view) {
    const table = createTable(HEADERS, []);
    const request = { namespace: view.namespace, startName: "" };
    const pager = await createPager(async () => {
      const page = await callSite(view.site, "ListTaskQueues", request);
      table.tBodies[0]?.append(...page.queues.map(createQueueRow));
      request.startName = page.nextStartName;
      return page.nextStartName !== "";
    }, view);
    return [
      createElement("h1", {}, `Task queues at ${view.site}`),
      createNote(
        "Workers are those that have polled this site in the last 70 s. Rates cover 30 s. " +
          "Only the active site starts tasks and knows their age.",
      ),
      table.rows.length > 1 ? table : createNote("No queue has workers, waiting tasks or limits."),
      pager,
    ];
  },
};

/** @param {TaskQueueSummary} queue */
function createQueueRow({ name, type, pollerCount, stats, settings }) {
  const backlogCount = Number(stats.approximateBacklogCount);
  const ageMillis = parseFloat(stats.approximateBacklogAge) * 1000;
  return createRow([
    name,
    formatConstant(type),
    pollerCount > 0
      ? String(pollerCount)
      : createBadge("no workers", backlogCount > 0 ? "bad" : "warning"),
    backlogCount.toLocaleString("en"),
    ageMillis > 0 ? formatDuration(ageMillis) : "",
    stats.tasksAddRate.toFixed(1),
    stats.tasksDispatchRate.toFixed(1),
    createElement(
      "div",
      {},
      ...listLimits(settings).map((limit) => createElement("div", {}, limit)),
    ),
  ]);
}

/** @param {TaskQueueSettings} settings */
function listLimits({ config, defaultKeyConcurrency, concurrencyByKey }) {
  /** @type {[number | undefined, string][]} */
  const limits = [
    [config?.queueRateLimit?.rateLimit?.requestsPerSecond, "/s"],
    [config?.fairnessKeysRateLimitDefault?.rateLimit?.requestsPerSecond, "/s per key"],
    [config?.queueConcurrencyLimit?.concurrencyLimit?.concurrentTasks, " running"],
    [defaultKeyConcurrency, " running per key"],
  ];
  const overrides = [
    ...Object.entries(concurrencyByKey).map(([key, limit]) => `${limit} running of ${key}`),
    ...Object.entries(config?.fairnessWeightOverrides ?? {}).map(
      ([key, weight]) => `weight ${weight} for ${key}`,
    ),
  ];
  const omittedCount = overrides.length - MAX_LISTED_KEYS;
  return [
    ...limits.filter(([value]) => value !== undefined).map(([value, unit]) => value + unit),
    ...overrides.slice(0, MAX_LISTED_KEYS),
    ...(omittedCount > 0 ? [`${omittedCount} more`] : []),
  ];
}
