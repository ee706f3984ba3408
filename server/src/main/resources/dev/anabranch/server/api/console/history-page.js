import { callSite } from "./api.js";
import {
  createBadge,
  createElement,
  createHeading,
  createNote,
  createPager,
  formatUrl,
} from "./dom.js";
import { createEvent, createTaskSwitch } from "./event.js";
import { getWriterSite } from "./format.js";
import { createRollbackList } from "./rollbacks-page.js";

/** @type {Page} */
export const historyPage = {
  title: "History",
  refreshes: false,
  async render(view) {
    const workflow = { namespace: view.namespace, workflowId: view.parameters.get("id") ?? "" };
    const { sections, quarantineReason } = await callSite(view.site, "DescribeBranches", workflow);
    const tree = await createSubtrees(view, workflow, sections, undefined);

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
      createTaskSwitch(tree),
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
  let runId = "";
  const pager = await createPager(async () => {
    const page = await callSite(view.site, "ReadBranch", { ...workflow, tipId: lastId, afterId });
    for (const event of page.events) {
      if (event.runId && event.runId !== runId) {
        runId = event.runId;
        const href = formatUrl(view, "run", { id: view.parameters.get("id") ?? "", run: runId });
        events.append(createElement("p", {}, createElement("a", { href }, `Run ${runId}`)));
      }
      events.append(createEvent(view, event));
    }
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
