import { callSite } from "./api.js";
import { createBadge, createElement, createHeading, createNote, createPager } from "./dom.js";
import { formatConstant, formatMessage, formatTime, getWriterSite } from "./format.js";
import { createRollbackList } from "./rollbacks-page.js";

/** @type {Page} */
export const historyPage = {
  title: "History",
  refreshes: false,
  async render(view) {
    const workflow = { namespace: view.namespace, workflowId: view.parameters.get("id") ?? "" };
    const { sections, quarantineReason } = await callSite(view.site, "DescribeBranches", workflow);
    const tree = await createSubtrees(view, workflow, sections, undefined);
    tree.classList.add("tree");
    const taskSwitch = createElement("input", { type: "checkbox" });
    taskSwitch.onchange = () => tree.classList.toggle("with-tasks", taskSwitch.checked);
    const forked = sections.some((section) => !section.winning);
    return [
      createElement("h1", {}, workflow.workflowId),
      quarantineReason &&
        createElement("p", { className: "bad" }, `Quarantined: ${quarantineReason}`),
      createNote(
        forked
          ? "This history forked in a failover. The branch with the highest version wins, and receives the signals of the others."
          : "This history has one branch.",
      ),
      createElement("label", { className: "toolbar" }, taskSwitch, "Show task events"),
      tree,
      ...(forked
        ? [createHeading("Rollbacks"), ...(await createRollbackList(view, workflow.workflowId))]
        : []),
    ];
  },
};

/**
 * Draws the sections that follow `parentId` side by side, each above its own successors.
 *
 * @param {View} view
 * @param {object} workflow
 * @param {BranchSection[]} sections
 * @param {TransitionId | undefined} parentId
 * @returns {Promise<HTMLElement>}
 */
async function createSubtrees(view, workflow, sections, parentId) {
  const subtrees = sections
    .filter((section) => JSON.stringify(section.parentId) === JSON.stringify(parentId))
    .toSorted((first, second) => Number(second.winning) - Number(first.winning))
    .map(async (section) => {
      const parts = await Promise.all([
        createSection(view, workflow, section),
        createSubtrees(view, workflow, sections, section.lastId),
      ]);
      return createElement("div", { className: "subtree" }, ...parts);
    });
  return createElement("div", { className: "subtrees" }, ...(await Promise.all(subtrees)));
}

/**
 * @param {View} view
 * @param {object} workflow
 * @param {BranchSection} section
 */
async function createSection(view, workflow, { lastId, parentId, winning }) {
  const events = createElement("div", {});
  let afterId = parentId;
  const pager = await createPager(async () => {
    const page = await callSite(view.site, "ReadBranch", { ...workflow, tipId: lastId, afterId });
    events.append(...page.events.map((event) => createEvent(view, event)));
    afterId = page.nextAfterId;
    return afterId !== undefined;
  });
  const heading = createElement(
    "h2",
    {},
    `Written at ${getWriterSite(view.deployment, lastId)}, version ${lastId.failoverVersion}`,
    winning ? createBadge("winning", "good") : createBadge("rolled back", "bad"),
  );
  const className = `card section ${winning ? "winning" : "losing"}`;
  return createElement("section", { className }, heading, events, pager);
}

/**
 * @param {View} view
 * @param {BranchEvent} branchEvent
 */
function createEvent(view, { event, input }) {
  /** @type {{signalName?: string, activityType?: {name: string}, workflowType?: {name: string}}} */
  const attributes = Object(Object.entries(event).find(([key]) => key.endsWith("Attributes"))?.[1]);
  const subject =
    attributes.signalName ?? attributes.activityType?.name ?? attributes.workflowType?.name ?? "";
  const summary = createElement(
    "summary",
    {},
    createElement("span", { className: "event-id" }, event.eventId === "0" ? "" : event.eventId),
    `${formatConstant(event.eventType).replace(" execution", "")} `,
    createElement("b", {}, `${subject} `),
  );
  if (input?.originId) {
    summary.append(
      createBadge(`re-injected from ${getWriterSite(view.deployment, input.originId)}`, "accent"),
    );
  }
  if (input && input.disposition !== "INPUT_DISPOSITION_DELIVERED") {
    summary.append(createBadge(formatConstant(input.disposition), "warning"));
  }
  const details = createElement(
    "pre",
    {},
    `${formatTime(event.eventTime)}\n${formatMessage(attributes) ?? ""}`,
  );
  const isTaskEvent = /WORKFLOW_TASK_(SCHEDULED|STARTED|COMPLETED)|ACTIVITY_TASK_STARTED/.test(
    event.eventType,
  );
  return createElement("details", { className: isTaskEvent ? "task-event" : "" }, summary, details);
}
