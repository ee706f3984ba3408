import { callSite } from "./api.js";
import {
  createBadge,
  createElement,
  createNote,
  createPager,
  createRow,
  createSelector,
  createTable,
  createWorkflowLink,
  formatUrl,
  navigateTo,
} from "./dom.js";
import { formatConstant, formatCount, formatMessage, formatTime } from "./format.js";
import { createIncompleteNotes, describeGap } from "./report-gaps.js";

const ALL_TIME = "Any time";
const PERIOD_MILLIS = new Map([
  ["The last hour", 3_600_000],
  ["The last day", 86_400_000],
]);

/**
 * It does not refresh by itself, because each page of the report reads whole histories.
 *
 * @type {Page}
 */
export const repeatedStepsPage = {
  title: "Repeated steps",
  refreshes: false,
  async render(view) {
    const period = view.parameters.get("period") ?? ALL_TIME;
    /** @param {string} selected */
    const showPeriod = (selected) => navigateTo(formatUrl(view, "steps", { period: selected }));
    return [
      createElement("h1", {}, `Repeated steps known at ${view.site}`),
      createNote(
        "A repeated step completed twice. A possibly repeated step was handed to workers twice, " +
          "but a result is missing, or the inputs or workflow IDs differ. " +
          `Read at ${formatTime(new Date().toISOString())}.`,
      ),
      createElement(
        "p",
        {},
        createSelector(
          "Rollback or timeout in",
          [ALL_TIME, ...PERIOD_MILLIS.keys()],
          period,
          showPeriod,
        ),
        " ",
        createElement("button", { onclick: () => showPeriod(period) }, "Reload"),
      ),
      ...(await createStepList(view, PERIOD_MILLIS.get(period))),
    ];
  },
};

/**
 * @param {View} view
 * @param {number | undefined} periodMillis
 */
async function createStepList(view, periodMillis) {
  const table = createTable(["Workflow ID", "Step", "Input", "Executions"], []);
  const notes = createElement("div", {});
  const emptyNote = createNote("No repeated step has been found.");
  const sinceTime = periodMillis ? new Date(Date.now() - periodMillis).toISOString() : undefined;
  /** @type {Map<HTMLElement, Set<string>>} */
  const executionKeysByRow = new Map();
  let pageToken = "";
  const pager = await createPager(async () => {
    const request = { namespace: view.namespace, sinceTime, pageToken };
    const page = await callSite(view.site, "ListRepeatedSteps", request);
    for (const step of page.steps) {
      const row = createStepRow(view, step);
      table.tBodies[0]?.append(row);
      removeSupersededRows(executionKeysByRow, row, step);
    }
    notes.append(...createIncompleteNotes(listOmissions(page)));
    table.hidden = table.rows.length === 1;
    emptyNote.hidden = !table.hidden;
    pageToken = page.nextPageToken;
    return pageToken !== "";
  });
  return [notes, table, emptyNote, pager];
}

/**
 * Registers `row`, and removes each row whose executions another row includes.
 *
 * @param {Map<HTMLElement, Set<string>>} executionKeysByRow
 * @param {HTMLElement} row
 * @param {RepeatedStep} step
 */
function removeSupersededRows(executionKeysByRow, row, step) {
  const keys = new Set(
    step.executions.map(({ workflowId, startId, scheduledEventId }) =>
      JSON.stringify([workflowId, startId, scheduledEventId]),
    ),
  );
  for (const [otherRow, otherKeys] of executionKeysByRow) {
    if ([...keys].every((key) => otherKeys.has(key))) {
      row.remove();
      return;
    }
    if ([...otherKeys].every((key) => keys.has(key))) {
      otherRow.remove();
      executionKeysByRow.delete(otherRow);
    }
  }
  executionKeysByRow.set(row, keys);
}

/** @param {RepeatedStepList} page */
function listOmissions(page) {
  /** @type {[count: string, noun: string, predicate: string][]} */
  const counts = [
    [page.deletedWorkflowCount, "affected workflow", "had runs deleted"],
    [page.lostLocalActivityCount, "local activity result", "rolled back"],
    [page.unreadWorkflowCount, "related workflow", "could not be read"],
  ];
  const reasons = counts
    .filter(([count]) => Number(count) > 0)
    .map(([count, noun, predicate]) => `${formatCount(count, noun)} ${predicate}`);
  return [...page.gaps.map(describeGap), ...reasons];
}

/**
 * @param {View} view
 * @param {RepeatedStep} step
 */
function createStepRow(view, step) {
  const outcome = formatConstant(step.outcome);
  const badge = createBadge(outcome, outcome === "repeated" ? "bad" : "warning");
  const inputs = new Set(step.executions.map((execution) => formatPayloads(execution.input)));
  const workflowIds = new Set(step.executions.map((execution) => execution.workflowId));
  const omittedCount = step.executionCount - step.executions.length;
  return createRow([
    createElement(
      "div",
      {},
      ...[...workflowIds].map((id) => createElement("div", {}, createWorkflowLink(view, id))),
    ),
    createElement("div", {}, `${step.activityType} `, badge),
    createElement(
      "div",
      {},
      ...[...inputs].map((input) => createElement("pre", { hidden: !input }, input)),
    ),
    createElement(
      "div",
      {},
      ...step.executions.map(createExecution),
      omittedCount > 0 ? `${omittedCount} more` : "",
    ),
  ]);
}

/** @param {StepExecution} execution */
function createExecution(execution) {
  const status = formatConstant(execution.status);
  const result = execution.failureMessage + formatPayloads(execution.result);
  return createElement(
    "div",
    {},
    `${formatTime(execution.startTime)} at ${execution.site} by ${execution.workerIdentity} `,
    createBadge(status, status === "completed" ? "good" : "warning"),
    execution.truncated ? createBadge("payloads truncated", "muted") : "",
    createElement("pre", { hidden: !result }, result),
  );
}

/** @param {Payloads | undefined} payloads */
function formatPayloads(payloads) {
  return (payloads?.payloads ?? []).map(formatMessage).join("\n");
}
