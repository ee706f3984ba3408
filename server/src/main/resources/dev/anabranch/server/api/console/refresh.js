import { captureFailure } from "./api.js";
import { getElement } from "./dom.js";
import { formatDuration } from "./format.js";

export const MAX_DATA_AGE_MILLIS = 5000;
export const REFRESH_INTERVAL_MILLIS = 2000;
const FOCUSABLE = "main :is(a, button, input, select, summary)";

/** @type {{page: Page, view: View, loadTime?: number, markup?: string} | undefined} */
let current;

/** @param {Error | null} failure */
export function showFailure(failure) {
  getElement("#error").textContent = failure?.message ?? "";
  getElement("#error").hidden = failure === null;
}

/** Discards the responses to the present page. */
export function leavePage() {
  current = undefined;
  showDataAge();
}

/**
 * Shows a page and, if it refreshes, keeps it current until it is left. A failed load is retried.
 *
 * @param {Page} page
 * @param {View} view
 */
export async function showPage(page, view) {
  /** @type {NonNullable<typeof current>} */
  const state = { page, view };
  current = state;
  do {
    const requestTime = Date.now();
    const content = await captureFailure(page.render(view));
    if (current !== state) {
      return;
    }
    showFailure(content instanceof Error ? content : null);
    if (!(content instanceof Error)) {
      const markup = content
        .map((part) => (part instanceof Element ? part.outerHTML : part))
        .join("");
      if (markup !== state.markup) {
        replaceContent(content);
      }
      Object.assign(state, { markup, loadTime: requestTime });
      showDataAge();
    } else if (state.markup === undefined) {
      replaceContent([]);
    }
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MILLIS));
  } while ((page.refreshes || state.markup === undefined) && current === state);
}

/** Shows the age of data that should have been refreshed, or that is not refreshed at all. */
export function showDataAge() {
  const ageMillis = Date.now() - (current?.loadTime ?? Infinity);
  const isStale = ageMillis > MAX_DATA_AGE_MILLIS && current?.page.refreshes === true;
  const age = formatDuration(Math.floor(ageMillis / 1000) * 1000);
  Object.assign(getElement("#data-age"), {
    hidden: ageMillis <= MAX_DATA_AGE_MILLIS,
    className: isStale ? "stale" : "muted",
    textContent: isStale ? `This data is ${age} old and may be wrong.` : `Loaded ${age} ago.`,
  });
  getElement("main").classList.toggle("stale", isStale);
}

/**
 * Keeps the keyboard focus on the control that has the same text and rank as the focused one, and
 * keeps what was typed into it.
 *
 * @param {Content[]} content
 */
function replaceContent(content) {
  const focused = document.activeElement;
  const listEqualControls = () =>
    [...document.querySelectorAll(FOCUSABLE)].filter(
      (control) => control.textContent === focused?.textContent,
    );
  const index = focused ? listEqualControls().indexOf(focused) : -1;
  getElement("main").replaceChildren(...content);
  const control = listEqualControls()[index];
  if (control instanceof HTMLElement) {
    control.focus({ preventScroll: true });
  }
  if (control instanceof HTMLInputElement && focused instanceof HTMLInputElement) {
    control.value = focused.value;
    control.setSelectionRange(focused.selectionStart, focused.selectionEnd);
  }
}
