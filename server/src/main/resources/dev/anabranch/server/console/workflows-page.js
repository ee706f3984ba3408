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
} from "./dom.js";
import { formatConstant, formatTime } from "./format.js";

const PAGE_SIZE = 50;
/** @type {Record<string, Tone>} */
const STATUS_TONES = { running: "accent", completed: "good", "continued as new": "muted" };

/** @type {Page} */
export const workflowsPage = {
  title: "Workflows",
  refreshes: false,
  async render(view) {
    const text = view.parameters.get("search") ?? "";
    const table = createTable(["Workflow ID", "Type", "Status", "Started", "Closed", "Run ID"], []);
    const request = { namespace: view.namespace, query: createQuery(text), pageSize: PAGE_SIZE };
    let nextPageToken = "";
    const footer = await createPager(async () => {
      const list = await callSite(view.site, "ListWorkflowExecutions", {
        ...request,
        nextPageToken,
      });
      table.tBodies[0]?.append(...list.executions.map((run) => createRunRow(view, run)));
      nextPageToken = list.nextPageToken;
      return nextPageToken !== "";
    }).catch((failure) => createElement("p", { className: "bad" }, failure.message));
    return [
      createElement("h1", {}, "Workflows"),
      createSearchForm(view, text),
      table.rows.length > 1 ? table : createNote("No workflow matches."),
      footer,
    ];
  },
};

/**
 * Text with a comparison is a list query. Any other text is the start of a workflow ID.
 *
 * @param {string} text
 */
function createQuery(text) {
  if (text === "" || /^\(*\w+(\s*[!<>]?=|\s+[<>]|\s+(in|is|between|starts_with)\b)/i.test(text)) {
    return text;
  }
  return `WorkflowId STARTS_WITH '${text.replaceAll("'", "''")}'`;
}

/**
 * @param {View} view
 * @param {string} text
 */
function createSearchForm(view, text) {
  const input = createElement("input", {
    type: "search",
    value: text,
    ariaLabel: "Search",
    placeholder: "The start of a workflow ID, or a query such as ExecutionStatus = 'Running'",
  });
  const button = createElement("button", { className: "primary" }, "Search");
  const form = createElement("form", { className: "toolbar" }, input, button);
  form.onsubmit = (event) => {
    event.preventDefault();
    location.hash = formatUrl(view, "workflows", { search: input.value.trim() });
  };
  return form;
}

/**
 * @param {View} view
 * @param {WorkflowList["executions"][number]} run
 */
function createRunRow(view, run) {
  const status = formatConstant(run.status);
  return createRow([
    createWorkflowLink(view, run.execution.workflowId),
    run.type.name,
    createBadge(status, STATUS_TONES[status] ?? "bad"),
    formatTime(run.startTime),
    formatTime(run.closeTime),
    createElement("span", { className: "muted" }, run.execution.runId),
  ]);
}
