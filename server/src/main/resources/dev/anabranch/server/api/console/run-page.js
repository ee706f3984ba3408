import { callSite, captureFailure } from "./api.js";
import { createElement, createNote, createPager, formatUrl } from "./dom.js";
import { createEvent, createTaskSwitch } from "./event.js";
import { createRunStatus } from "./run-status.js";

/** @type {Page} */
export const runPage = {
  title: "Run",
  refreshes: false,
  async render(view) {
    const { id = "", run = "", order } = Object.fromEntries(view.parameters);
    const isNewestFirst = order === "newest";
    const method = isNewestFirst
      ? "GetWorkflowExecutionHistoryReverse"
      : "GetWorkflowExecutionHistory";
    const request = {
      namespace: view.namespace,
      execution: { workflowId: id, runId: run },
      nextPageToken: "",
    };
    const { namespace, execution } = request;
    const pendingDescription = captureFailure(
      callSite(view.site, "DescribeWorkflowExecution", { namespace, execution }),
    );
    const events = createElement("section", { className: "card run" });
    const pager = await createPager(async () => {
      const page = await callSite(view.site, method, request);
      events.append(...(page.history?.events ?? []).map((event) => createEvent(view, { event })));
      request.nextPageToken = page.nextPageToken;
      return page.nextPageToken !== "";
    });
    const otherOrderUrl = formatUrl(view, "run", {
      id,
      run,
      order: isNewestFirst ? "oldest" : "newest",
    });
    const description = await pendingDescription;
    return [
      createElement("h1", {}, id),
      createNote(`Run ${run}, ${isNewestFirst ? "newest" : "oldest"} event first`),
      description instanceof Error
        ? createNote(`The status is unknown: ${description.message}`)
        : createRunStatus(description),
      createElement(
        "div",
        { className: "toolbar" },
        createElement(
          "a",
          { href: otherOrderUrl },
          isNewestFirst ? "Jump to the start" : "Jump to the end",
        ),
        createElement("a", { href: formatUrl(view, "history", { id }) }, "All runs and branches"),
        createTaskSwitch(events),
      ),
      events,
      pager,
    ];
  },
};
