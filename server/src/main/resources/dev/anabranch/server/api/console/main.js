import { callSite, captureFailure, fetchDeployment } from "./api.js";
import { createElement, createSelector, formatUrl, getElement } from "./dom.js";
import { historyPage } from "./history-page.js";
import { namespacesPage } from "./namespaces-page.js";
import { nodesPage } from "./nodes-page.js";
import { queuesPage } from "./queues-page.js";
import { repeatedStepsPage } from "./repeated-steps-page.js";
import { rollbacksPage } from "./rollbacks-page.js";
import {
  leavePage,
  REFRESH_INTERVAL_MILLIS,
  showDataAge,
  showFailure,
  showPage,
} from "./refresh.js";
import { addGapNotes } from "./report-gaps.js";
import { runPage } from "./run-page.js";
import { sitesPage } from "./sites-page.js";
import { workflowsPage } from "./workflows-page.js";

const MENU = new Map([
  ["sites", sitesPage],
  ["namespaces", namespacesPage],
  ["nodes", nodesPage],
  ["workflows", addGapNotes(workflowsPage)],
  ["queues", addGapNotes(queuesPage)],
  ["rollbacks", rollbacksPage],
  ["steps", repeatedStepsPage],
]);
const PAGES = new Map([
  ...MENU,
  ["history", addGapNotes(historyPage)],
  ["run", addGapNotes(runPage)],
]);

/** Counts navigations, so that the late response of a page that was left is discarded. */
let navigationCount = 0;

function parseLocation() {
  const [pageName, query] = location.hash.slice(1).split("?");
  return { pageName: pageName || "sites", parameters: new URLSearchParams(query) };
}

/**
 * @param {View} view
 * @param {string} pageName
 * @param {string[] | null} namespaces null if the caller may not list them
 */
function renderHeader(view, pageName, namespaces) {
  const links = [...MENU].map(([name, page]) => {
    const ariaCurrent = name === pageName ? "page" : null;
    return createElement("a", { href: formatUrl(view, name), ariaCurrent }, page.title);
  });
  /** @param {Record<string, string>} change */
  const changeView = (change) => {
    // This header stays visible while the next page loads.
    const current = parseLocation();
    const parameters = { ...Object.fromEntries(current.parameters), ...change };
    location.hash = formatUrl(view, current.pageName, parameters);
  };
  const nameInput = createElement("input", { value: view.namespace });
  nameInput.onchange = () => changeView({ namespace: nameInput.value });
  getElement("nav").replaceChildren(...links);
  getElement("#selectors").replaceChildren(
    namespaces
      ? createSelector("Namespace", namespaces, view.namespace, (name) =>
          changeView({ namespace: name }),
        )
      : createElement("label", {}, "Namespace ", nameInput),
    createSelector("As seen from", view.deployment.sites, view.site, (site) =>
      changeView({ site }),
    ),
  );
}

async function showLocation() {
  const navigation = ++navigationCount;
  const { pageName, parameters } = parseLocation();
  leavePage();
  document.querySelector("dialog")?.close();
  getElement("main").replaceChildren(createElement("p", { className: "muted" }, "Loading…"));
  const deployment = await captureFailure(fetchDeployment());
  if (deployment instanceof Error) {
    if (navigation === navigationCount) {
      showFailure(deployment);
      setTimeout(() => navigation === navigationCount && showLocation(), REFRESH_INTERVAL_MILLIS);
    }
    return;
  }
  const list = await captureFailure(callSite(deployment.site, "ListNamespaces", {}));
  if (navigation !== navigationCount) {
    return;
  }
  const namespaces = list instanceof Error ? null : list.namespaces.map((record) => record.name);
  const view = {
    deployment,
    site: parameters.get("site") ?? deployment.site,
    namespace: parameters.get("namespace") ?? namespaces?.[0] ?? "default",
    parameters,
  };
  const page = PAGES.get(pageName) ?? sitesPage;
  document.title = `${page.title} - Anabranch ${deployment.name}`;
  renderHeader(view, pageName, namespaces);
  await showPage(page, view);
}

addEventListener("unhandledrejection", (event) => showFailure(event.reason));
setInterval(showDataAge, 1000);
addEventListener("hashchange", showLocation);
showLocation();
