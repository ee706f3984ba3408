import { callSite, captureFailure } from "./api.js";
import { createElement } from "./dom.js";
import { formatTime } from "./format.js";

/** @param {string[]} reasons */
export function createIncompleteNotes(reasons) {
  return reasons.map((reason) =>
    createElement("p", { className: "warning" }, `Incomplete: ${reason}.`),
  );
}

/**
 * Adds to `page` why the site's copy of the workflows can be incomplete, without delaying it.
 *
 * @param {Page} page
 * @returns {Page}
 */
export function addGapNotes(page) {
  return {
    ...page,
    async render(view) {
      const notes = createElement("div", {});
      const request = { namespace: view.namespace, pageSize: 1 };
      captureFailure(callSite(view.site, "ListRollbacks", request)).then((report) => {
        const reasons =
          report instanceof Error
            ? ["this site cannot confirm that its data is current"]
            : report.gaps.map(describeGap);
        notes.append(...createIncompleteNotes(reasons));
      });
      return (await page.render(view)).toSpliced(1, 0, notes);
    },
  };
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
