import { callSite } from "./api.js";
import {
  createElement,
  createNote,
  createPager,
  createRow,
  createTable,
  formatUrl,
  navigateTo,
} from "./dom.js";
import { formatTime } from "./format.js";
import { createStatusBadge } from "./run-status.js";

const PAGE_SIZE = 50;
const STATUSES = [
  "Running",
  "Paused",
  "Completed",
  "Failed",
  "Canceled",
  "Terminated",
  "ContinuedAsNew",
  "TimedOut",
];

/** @type {Page} */
export const workflowsPage = {
  title: "Workflows",
  refreshes: false,
  async render(view) {
    const table = createTable(["Workflow ID", "Type", "Status", "Started", "Closed", "Run ID"], []);
    const queries = createQueries(view.parameters);
    let nextPageToken = "";
    async function loadPage() {
      const rowLimit = table.rows.length + PAGE_SIZE;
      while (queries.length > 0 && table.rows.length < rowLimit) {
        const request = {
          namespace: view.namespace,
          query: queries[0],
          pageSize: PAGE_SIZE,
          nextPageToken,
        };
        const list = await callSite(view.site, "ListWorkflowExecutions", request);
        table.tBodies[0]?.append(...list.executions.map((run) => createRunRow(view, run)));
        nextPageToken = list.nextPageToken;
        if (nextPageToken === "") {
          queries.shift();
        }
      }
      return queries.length > 0;
    }
    const results = await createPager(loadPage).then(
      (pager) => [table.rows.length > 1 ? table : createNote("No workflow matches."), pager],
      (failure) => [createElement("p", { className: "bad" }, failure.message)],
    );
    return [createElement("h1", {}, "Workflows"), createSearchForm(view), ...results];
  },
};

/**
 * Returns the list queries of a search, in the order of their results: an exact ID comes first.
 *
 * @param {URLSearchParams} search
 */
function createQueries(search) {
  const { id, status, type, query } = Object.fromEntries(search);
  const conditions = [
    status && `ExecutionStatus = ${quoteText(status)}`,
    type && `WorkflowType = ${quoteText(type)}`,
  ];
  const idConditions = id
    ? [
        `WorkflowId = ${quoteText(id)}`,
        `WorkflowId STARTS_WITH ${quoteText(id)} AND WorkflowId != ${quoteText(id)}`,
      ]
    : [""];
  const { condition, order } = splitQuery(query ?? "");
  return idConditions.map((idCondition) => {
    const filter = [idCondition, ...conditions].filter(Boolean).join(" AND ");
    const where = filter && condition ? `${filter} AND (${condition})` : filter || condition;
    return `${where} ${order}`.trim();
  });
}

/**
 * Separates the ORDER BY clause, which cannot be in parentheses. One inside a string literal has a
 * quote after it, and does not match.
 *
 * @param {string} query
 */
function splitQuery(query) {
  const index = query.search(/\bORDER\s+BY\b[^'"]*$/i);
  return index < 0
    ? { condition: query.trim(), order: "" }
    : { condition: query.slice(0, index).trim(), order: query.slice(index) };
}

/** @param {string} text */
function quoteText(text) {
  return `'${text.replaceAll("\\", "\\\\").replaceAll("'", "\\'")}'`;
}

/** @param {View} view */
function createSearchForm(view) {
  /**
   * @param {string} name
   * @param {string} label
   * @param {string} placeholder
   */
  const createInput = (name, label, placeholder) =>
    createElement("input", { type: "search", name, ariaLabel: label, placeholder });
  const fields = [
    createInput("id", "Workflow ID", "Workflow ID, or its start"),
    createElement(
      "select",
      { name: "status", ariaLabel: "Status" },
      new Option("Any status", ""),
      ...STATUSES.map((status) => new Option(status)),
    ),
    createInput("type", "Type", "Workflow type"),
    createInput("query", "Query", "Query, such as TaskQueue = 'orders'"),
  ];
  for (const field of fields) {
    field.value = view.parameters.get(field.name) ?? "";
  }
  const button = createElement("button", { className: "primary" }, "Search");
  const form = createElement("form", { className: "toolbar" }, ...fields, button);
  form.onsubmit = (event) => {
    event.preventDefault();
    navigateTo(
      formatUrl(
        view,
        "workflows",
        Object.fromEntries(fields.map((field) => [field.name, field.value])),
      ),
    );
  };
  return form;
}

/**
 * @param {View} view
 * @param {WorkflowList["executions"][number]} run
 */
function createRunRow(view, run) {
  const { workflowId, runId } = run.execution;
  return createRow([
    createElement(
      "a",
      { href: formatUrl(view, "run", { id: workflowId, run: runId }) },
      workflowId,
    ),
    run.type.name,
    createStatusBadge(run.status),
    formatTime(run.startTime),
    formatTime(run.closeTime),
    createElement("span", { className: "muted" }, runId),
  ]);
}
