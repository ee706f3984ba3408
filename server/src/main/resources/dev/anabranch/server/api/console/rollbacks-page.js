import { callSite } from "./api.js";
import {
  createBadge,
  createElement,
  createNote,
  createPager,
  createRow,
  createTable,
  createWorkflowLink,
  formatUrl,
  navigateTo,
} from "./dom.js";
import { formatConstant, formatTime, getWriterSite } from "./format.js";
import { createIncompleteNotes, describeGap } from "./report-gaps.js";

const PAGE_SIZE = 100;
const MAX_LISTED_ITEMS = 5;
/** @type {Record<string, Tone>} */
const OUTCOME_TONES = {
  salvaged: "good",
  accepted: "good",
  "re-injected": "accent",
  repeated: "bad",
  late: "bad",
  dropped: "bad",
};

/** @type {Page} */
export const rollbacksPage = {
  title: "Rollbacks",
  refreshes: true,
  async render(view) {
    return [
      createElement("h1", {}, `Rollbacks known at ${view.site}`),
      createNote(
        "Each row is a part of a history that lost to another branch. A salvaged step kept its " +
          "result; a repeated step ran on both branches. A late signal found no open run.",
      ),
      createSearchForm(view),
      ...(await createRollbackList(view, view.parameters.get("id") ?? "")),
    ];
  },
};

/** @param {View} view */
function createSearchForm(view) {
  const input = createElement("input", {
    type: "search",
    ariaLabel: "Workflow ID",
    placeholder: "Workflow ID",
    value: view.parameters.get("id") ?? "",
  });
  const button = createElement("button", { className: "primary" }, "Search");
  const form = createElement("form", { className: "toolbar" }, input, button);
  form.onsubmit = (event) => {
    event.preventDefault();
    navigateTo(formatUrl(view, "rollbacks", { id: input.value }));
  };
  return form;
}

/**
 * @param {View} view
 * @param {string} workflowId empty for all workflows
 */
export async function createRollbackList(view, workflowId) {
  const headers = [
    "Recorded",
    "Workflow ID",
    "Losing site",
    "Winning site",
    "Events",
    "Steps",
    "Inputs",
  ];
  const table = createTable(headers, []);
  const request = { namespace: view.namespace, workflowId, pageSize: PAGE_SIZE };
  const notes = createElement("div", {});
  let cursor = "";
  const pager = await createPager(async () => {
    let page;
    do {
      page = await callSite(view.site, "ListRollbacks", { ...request, cursor });
      cursor = page.cursor;
    } while (page.hasMore && page.rollbacks.length === 0);
    table.tBodies[0]?.append(...page.rollbacks.map((record) => createRollbackRow(view, record)));
    notes.replaceChildren(...createIncompleteNotes(page.gaps.map(describeGap)));
    return page.hasMore;
  }, view);
  const scope = workflowId ? ` in a workflow with exactly the ID "${workflowId}"` : "";
  const emptyText = notes.hasChildNodes()
    ? `No rollback is known yet${scope}.`
    : `Nothing has rolled back${scope}.`;
  return [notes, table.rows.length > 1 ? table : createNote(emptyText), pager];
}

/**
 * @param {View} view
 * @param {RollbackRecord} record
 */
function createRollbackRow(view, record) {
  return createRow([
    formatTime(record.recordTime),
    createWorkflowLink(view, record.workflowId),
    getWriterSite(view.deployment, record.losingTipId),
    getWriterSite(view.deployment, record.winningTipId),
    record.eventCount,
    createOutcomeList(listStepOutcomes(record)),
    createOutcomeList(
      record.inputs.map((input) => [
        input.signalName || formatConstant(input.eventType),
        input.reopenedRun ? "INPUT_OUTCOME_REOPENED_RUN" : input.outcome,
      ]),
    ),
  ]);
}

/**
 * @param {RollbackRecord} record
 * @returns {[name: string, outcome: string][]}
 */
function listStepOutcomes(record) {
  const childSteps = record.inputs.flatMap(({ child }) =>
    (child?.steps ?? []).map((step) => ({
      activityType: `${step.activityType} in ${child?.workflowId}`,
      outcome: step.status,
    })),
  );
  return [...record.steps, ...record.unfinishedSteps, ...childSteps].map((step) => [
    step.activityType,
    step.outcome,
  ]);
}

/** @param {[name: string, outcome: string][]} items */
function createOutcomeList(items) {
  const lines = items.map(([name, constant]) => {
    const outcome = formatConstant(constant);
    return createElement(
      "div",
      {},
      `${name} `,
      createBadge(outcome, OUTCOME_TONES[outcome] ?? "warning"),
    );
  });
  const rest = lines.slice(MAX_LISTED_ITEMS);
  const more = createElement(
    "details",
    { hidden: rest.length === 0 },
    createElement("summary", {}, `${rest.length} more`),
    ...rest,
  );
  return createElement("div", {}, ...lines.slice(0, MAX_LISTED_ITEMS), more);
}
