import { callSite, captureFailure } from "./api.js";
import { createElement, createHeading, createSelector } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";
import { findNewestRecord, isDrained, SiteMonitor } from "./site-status.js";

const REFRESH_INTERVAL_MILLIS = 1000;
const NO_TARGET_TEXT = "Choose a target site.";

/**
 * Asks for a target and a mode. The failover can be confirmed only after its risk is shown, and
 * the request names the failover version for which it was shown. No target is preselected.
 *
 * @param {View} view
 * @param {NamespaceRecord} record
 * @param {string} [notice] why the dialog has opened again
 */
export async function openFailoverDialog(view, record, notice = "") {
  const targets = record.sites.filter((site) => site !== record.activeSite);
  const request = { namespace: record.name, targetSite: "", force: false };
  const monitors = record.sites.map((site) => new SiteMonitor(site, record.name));
  /** @type {SiteReport[]} */
  let reports = [];
  let isSubmitting = false;
  const risk = createElement("p", { className: "risk muted" }, NO_TARGET_TEXT);
  const outcome = createElement("p", { role: "status", className: "warning" }, notice);
  const confirmButton = createElement(
    "button",
    { className: "primary", disabled: true },
    "Fail over",
  );

  /** @param {Partial<typeof request>} change */
  function updateRequest(change) {
    Object.assign(request, change);
    const activeStatus = reports.find((report) => report.site === record.activeSite)?.status;
    const target = reports.find((report) => report.site === request.targetSite);
    const isTargetDrained = isDrained(reports, request.targetSite);
    /** @type {[Tone, string]} */
    let assessment = ["muted", "Asking the sites…"];
    if (request.targetSite === "") {
      assessment = ["muted", NO_TARGET_TEXT];
    } else if (target?.unknownReason) {
      assessment = ["muted", target.unknownReason];
    } else if (isTargetDrained) {
      const remedy = `Run "anabranch site undrain ${request.targetSite}" first.`;
      assessment = ["bad", `${request.targetSite} is drained. ${remedy}`];
    } else if (target?.defect) {
      assessment = ["bad", `${target.site}: ${target.defect.label}. ${target.defect.reason}`];
    } else if (activeStatus && target?.status) {
      assessment = describeRisk(record, activeStatus, request);
    }
    const [tone, text] = assessment;
    Object.assign(risk, { className: `risk ${tone}`, textContent: text });
    confirmButton.disabled =
      isSubmitting || tone === "muted" || isTargetDrained || (tone === "bad" && !request.force);
    for (const selector of dialog.querySelectorAll("select")) {
      selector.disabled = isSubmitting;
    }
  }

  const dialog = createElement(
    "dialog",
    { onclose: () => dialog.remove() },
    createHeading(`Fail over ${record.name} from ${record.activeSite}`),
    createElement(
      "div",
      { className: "toolbar" },
      createSelector("To", ["", ...targets], request.targetSite, (targetSite) =>
        updateRequest({ targetSite }),
      ),
      createSelector("Mode", ["graceful", "forced"], "graceful", (mode) =>
        updateRequest({ force: mode === "forced" }),
      ),
    ),
    risk,
    outcome,
    createElement(
      "div",
      { className: "toolbar" },
      confirmButton,
      createElement("button", { onclick: () => dialog.close() }, "Close"),
    ),
  );
  confirmButton.onclick = async () => {
    isSubmitting = true;
    updateRequest({});
    Object.assign(outcome, { className: "muted", textContent: "Failing over…" });
    const result = await captureFailure(
      callSite(view.deployment.site, "FailoverNamespace", {
        ...request,
        reason: "console",
        expectedFailoverVersion: record.failoverVersion,
      }),
    );
    isSubmitting = false;
    if (result instanceof Error && !dialog.open) {
      const failure = `The failover to ${request.targetSite} failed: ${result.message}`;
      await openFailoverDialog(view, record, failure);
    } else if (result instanceof Error) {
      Object.assign(outcome, { className: "bad", textContent: result.message });
      updateRequest({});
    } else {
      dialog.close();
    }
  };
  document.body.append(dialog);
  dialog.showModal();

  while (dialog.open) {
    // A site that is cut off does not learn of its successor, so every site is asked.
    reports = await Promise.all(monitors.map((monitor) => monitor.readReport()));
    const newerRecord = findNewestRecord(reports) ?? record;
    const hasFailedOver = Number(newerRecord.failoverVersion) > Number(record.failoverVersion);
    if (hasFailedOver && dialog.open && !isSubmitting) {
      dialog.close();
      await openFailoverDialog(
        view,
        newerRecord,
        `${newerRecord.activeSite} has become active. Choose again.`,
      );
      return;
    }
    updateRequest({});
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MILLIS));
  }
}

/**
 * @param {NamespaceRecord} record
 * @param {NamespaceStatus | Error} status
 * @param {{targetSite: string, force: boolean}} request
 * @returns {[Tone, string]}
 */
function describeRisk({ activeSite, failoverVersion }, status, { targetSite, force }) {
  const consequence = "Their steps can run again, and their signals are re-injected later.";
  const lag =
    status instanceof Error ||
    status.namespace.failoverVersion !== failoverVersion ||
    status.unavailablePartitions.length > 0
      ? undefined
      : status.lags.find((entry) => entry.site === targetSite);
  if (!lag) {
    const cause = `${activeSite} does not answer for all partitions, so the lag is unknown.`;
    return force
      ? ["bad", `${cause} The events that ${targetSite} lacks can roll back. ${consequence}`]
      : ["warning", `${cause} A graceful failover needs it, and aborts without it.`];
  }
  if (!lag.reachable && !force) {
    return ["bad", `${activeSite} cannot reach ${targetSite}, so a graceful failover aborts.`];
  }
  const amount =
    Number(lag.eventCount) === 0
      ? `${targetSite} has every event now.`
      : `${targetSite} lacks ${formatCount(lag.eventCount, "event")} from the last ${formatDuration(lag.ageMillis)}.`;
  return force
    ? ["bad", `${amount} The events that it lacks when it takes over can roll back. ${consequence}`]
    : [
        "good",
        `${amount} Nothing rolls back: writes pause until it has caught up, or the failover aborts.`,
      ];
}
