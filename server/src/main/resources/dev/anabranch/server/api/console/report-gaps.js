import { callSite, captureFailure } from "./api.js";
import { createElement } from "./dom.js";
import { formatTime } from "./format.js";

const MAX_WAIT_MILLIS = 300;
const UNCONFIRMED_REASON = "this site cannot confirm that its data is current";

/** @param {string} reason */
function formatIncompleteNote(reason) {
  return `Incomplete: ${reason}.`;
}

/** @param {string[]} reasons */
export function createIncompleteNotes(reasons) {
  return reasons.map((reason) =>
    createElement("p", { className: "warning" }, formatIncompleteNote(reason)),
  );
}

/**
 * Adds to `page` why the site's copy of the workflows can be incomplete, also to its error.
 *
 * @param {Page} page
 * @returns {Page}
 */
export function addGapNotes(page) {
  return {
    ...page,
    async render(view) {
      let reasons = [UNCONFIRMED_REASON];
      const notes = createElement("div", {}, ...createIncompleteNotes(reasons));
      const pendingReasons = listGapReasons(view).then((foundReasons) => {
        reasons = foundReasons;
        notes.replaceChildren(...createIncompleteNotes(reasons));
      });
      const [content] = await Promise.all([
        captureFailure(page.render(view)),
        // On a page that refreshes, a provisional note would flicker.
        page.refreshes
          ? pendingReasons
          : Promise.race([
              pendingReasons,
              new Promise((resolve) => setTimeout(resolve, MAX_WAIT_MILLIS)),
            ]),
      ]);
      if (content instanceof Error) {
        throw new Error([content.message, ...reasons.map(formatIncompleteNote)].join("\n"));
      }
      return content.toSpliced(1, 0, notes);
    },
  };
}

/** @param {View} view */
async function listGapReasons({ site, namespace }) {
  const [report, status] = await Promise.all([
    captureFailure(callSite(site, "ListRollbacks", { namespace, pageSize: 1 })),
    captureFailure(callSite(site, "DescribeNamespace", { namespace })),
  ]);
  if (report instanceof Error || status instanceof Error) {
    return [UNCONFIRMED_REASON];
  }
  // A gap appears only some seconds after a link has failed.
  return report.gaps.length > 0 || status.role === "SITE_ROLE_ACTIVE"
    ? report.gaps.map(describeGap)
    : [`${site} is not the active site, and can lack the latest writes`];
}

/** @param {ReportGap} gap */
export function describeGap(gap) {
  const start = formatTime(gap.startTime) || `the start of version ${gap.failoverVersion}`;
  const writes = `what ${gap.site} wrote from ${start} to ${formatTime(gap.endTime) || "the failover"}`;
  switch (gap.kind) {
    case "REPORT_GAP_KIND_WINDOW_OPEN":
      return `this site still awaits ${writes}`;
    case "REPORT_GAP_KIND_WINDOW_LOST":
      return `${writes} can have been lost with its disks`;
    default:
      return `this site cannot confirm that it has the active site's writes since ${start}`;
  }
}
