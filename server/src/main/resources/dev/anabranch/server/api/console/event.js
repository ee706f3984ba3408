import { createBadge, createElement } from "./dom.js";
import { formatConstant, formatMessage, formatTime, getWriterSite } from "./format.js";

/**
 * @param {View} view
 * @param {BranchEvent} branchEvent
 */
export function createEvent(view, { event, input }) {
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

/**
 * Returns the checkbox that shows the task events inside `container`.
 *
 * @param {HTMLElement} container
 */
export function createTaskSwitch(container) {
  container.classList.add("tree");
  const checkbox = createElement("input", { type: "checkbox" });
  checkbox.onchange = () => container.classList.toggle("with-tasks", checkbox.checked);
  return createElement("label", { className: "toolbar" }, checkbox, "Show task events");
}
