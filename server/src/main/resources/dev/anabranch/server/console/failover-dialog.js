import { callSite, captureFailure } from "./api.js";
import { createElement, createHeading, createSelector } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";

const REFRESH_INTERVAL_MILLIS = 1000;

/**
 * Asks for a target and a mode. The failover can be confirmed only after its risk is shown.
 *
 * @param {View} view
 * @param {NamespaceRecord} record
 */
export async function openFailoverDialog(view, record) {
  const targets = record.sites.filter((site) => site !== record.activeSite);
  const request = { namespace: record.name, targetSite: targets[0] ?? "", force: false };
  /** @type {NamespaceStatus | Error | undefined} */
  let activeStatus;
  const risk = createElement("p", { className: "risk muted" }, `Asking ${record.activeSite}…`);
  const outcome = createElement("p", { role: "status" });
  const confirmButton = createElement(
    "button",
    { className: "primary", disabled: true },
    "Fail over",
  );

  /** @param {Partial<typeof request>} change */
  function updateRequest(change) {
    Object.assign(request, change);
    if (activeStatus) {
      const [tone, text] = describeRisk(record.activeSite, activeStatus, request);
      risk.className = `risk ${tone}`;
      risk.textContent = text;
    }
  }

  const dialog = createElement(
    "dialog",
    { onclose: () => dialog.remove() },
    createHeading(`Fail over ${record.name} from ${record.activeSite}`),
    createElement(
      "div",
      { className: "toolbar" },
      createSelector("To", targets, request.targetSite, (targetSite) =>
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
    confirmButton.disabled = true;
    Object.assign(outcome, { className: "muted", textContent: "Failing over…" });
    const result = await captureFailure(
      callSite(view.deployment.site, "FailoverNamespace", { ...request, reason: "console" }),
    );
    if (result instanceof Error) {
      Object.assign(outcome, { className: "bad", textContent: result.message });
      confirmButton.disabled = false;
    } else {
      dialog.close();
    }
  };
  document.body.append(dialog);
  dialog.showModal();

  while (dialog.open) {
    const status = await captureFailure(
      callSite(record.activeSite, "DescribeNamespace", { namespace: record.name }),
    );
    if (!activeStatus) {
      confirmButton.disabled = false;
    }
    activeStatus = status;
    updateRequest({});
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MILLIS));
  }
}

/**
 * @param {string} activeSite
 * @param {NamespaceStatus | Error} status
 * @param {{targetSite: string, force: boolean}} request
 * @returns {[Tone, string]}
 */
function describeRisk(activeSite, status, { targetSite, force }) {
  const consequence = "Their steps can run again, and their signals are re-injected later.";
  const lag =
    status instanceof Error || status.unavailablePartitions.length > 0
      ? undefined
      : status.lags.find((entry) => entry.site === targetSite);
  if (!lag) {
    const cause = `${activeSite} does not answer for all partitions, so the lag is unknown.`;
    return force
      ? ["bad", `${cause} The events that ${targetSite} lacks can roll back. ${consequence}`]
      : ["warning", `${cause} A graceful failover needs it, and aborts without it.`];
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
