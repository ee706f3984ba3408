import { createElement } from "./dom.js";
import { formatTime } from "./format.js";

/** @param {string[]} reasons */
export function createIncompleteNotes(reasons) {
  return reasons.map((reason) =>
    createElement("p", { className: "warning" }, `Incomplete: ${reason}.`),
  );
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
