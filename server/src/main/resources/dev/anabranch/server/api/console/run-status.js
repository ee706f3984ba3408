import { createBadge, createElement, createFactList, createHeading, createTable } from "./dom.js";
import { formatConstant, formatTime } from "./format.js";

/** @type {Record<string, Tone>} */
const STATUS_TONES = {
  running: "accent",
  paused: "warning",
  completed: "good",
  "continued as new": "muted",
};

/** @param {string} constant */
export function createStatusBadge(constant) {
  const status = formatConstant(constant);
  return createBadge(status, STATUS_TONES[status] ?? "bad");
}

/** @param {RunDescription} description */
export function createRunStatus(description) {
  const { workflowExecutionInfo: info, pendingActivities, pendingWorkflowTask: task } = description;
  const pause = description.workflowExtendedInfo.pauseInfo;
  /** @type {[string, Content][]} */
  const facts = [
    ["Status", createStatusBadge(info.status)],
    ["Type", info.type.name],
    ["Task queue", info.taskQueue],
    ["Started", formatTime(info.startTime)],
    ["Closed", formatTime(info.closeTime)],
    ["Paused", pause ? `${formatTime(pause.pausedTime)} ${pause.identity} ${pause.reason}` : ""],
    ["Workflow task", task ? `${formatConstant(task.state)}, attempt ${task.attempt}` : ""],
  ];
  const section = createElement(
    "section",
    { className: "card" },
    createFactList(facts.filter(([, value]) => value !== "")),
  );
  if (pendingActivities.length > 0) {
    section.append(
      createHeading(
        info.closeTime ? "Activities that were pending at the close" : "Pending activities",
      ),
      createTable(
        ["Activity", "State", "Attempt", "Next attempt", "Worker", "Last failure"],
        pendingActivities.map(listActivityCells),
      ),
    );
  }
  return section;
}

/** @param {PendingActivity} activity */
function listActivityCells(activity) {
  const messages = [];
  for (let failure = activity.lastFailure; failure; failure = failure.cause) {
    messages.push(failure.message);
  }
  return [
    `${activity.activityType.name} (${activity.activityId})`,
    formatConstant(activity.state),
    activity.attempt + (activity.maximumAttempts > 0 ? ` of ${activity.maximumAttempts}` : ""),
    formatTime(activity.nextAttemptScheduleTime),
    activity.lastWorkerIdentity,
    messages.join(": "),
  ];
}
