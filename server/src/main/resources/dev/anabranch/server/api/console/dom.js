// Every string becomes a text node or an attribute value, so no data is ever parsed as HTML.

/**
 * @template {keyof HTMLElementTagNameMap} T
 * @param {T} tag
 * @param {Partial<HTMLElementTagNameMap[T]>} properties
 * @param {Content[]} children
 * @returns {HTMLElementTagNameMap[T]}
 */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/**
 * @param {string} text
 * @param {Tone} tone
 */
export function createBadge(text, tone) {
  return createElement("span", { className: `badge ${tone}` }, text);
}

/** @param {string} text */
export function createNote(text) {
  return createElement("p", { className: "muted" }, text);
}

/** @param {string} text */
export function createHeading(text) {
  return createElement("h2", {}, text);
}

/** @param {[string, Content][]} facts */
export function createFactList(facts) {
  const items = facts.flatMap(([name, value]) => [
    createElement("dt", {}, name),
    createElement("dd", {}, value),
  ]);
  return createElement("dl", {}, ...items);
}

/** @param {Content[]} cells */
export function createRow(cells) {
  return createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
}

/**
 * @param {string[]} headers
 * @param {Content[][]} rows
 */
export function createTable(headers, rows) {
  const headerCells = headers.map((header) => createElement("th", {}, header));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createElement("tr", {}, ...headerCells)),
    createElement("tbody", {}, ...rows.map(createRow)),
  );
}

/**
 * @param {string} label
 * @param {string[]} options
 * @param {string} selected
 * @param {(value: string) => void} handleChange
 */
export function createSelector(label, options, selected, handleChange) {
  // A URL can select a value that does not exist. Its page then reports that.
  const choices = [...new Set([...options, selected])].map(
    (option) => new Option(option, option, false, option === selected),
  );
  const select = createElement(
    "select",
    { onchange: () => handleChange(select.value) },
    ...choices,
  );
  return createElement("label", {}, `${label} `, select);
}

/**
 * Loads the first page of a list, and returns a button that loads each further page.
 *
 * @param {() => Promise<boolean>} loadPage returns whether another page follows
 * @param {View} [view] remembers the number of loaded pages for the next refresh
 */
export async function createPager(loadPage, view) {
  let pageCount = 0;
  let hasMore = true;
  for (; hasMore && pageCount < (view?.pageCount ?? 1); pageCount++) {
    hasMore = await loadPage();
  }
  const button = createElement("button", { hidden: !hasMore }, "Load more");
  const failureNote = createElement("p", { role: "alert", className: "bad", hidden: true });
  button.onclick = async () => {
    button.disabled = true;
    if (view) {
      view.pageCount = ++pageCount;
    }
    try {
      button.hidden = !(await loadPage());
      failureNote.hidden = true;
    } catch (failure) {
      const { message } = /** @type {Error} */ (failure);
      Object.assign(failureNote, { hidden: false, textContent: message });
    } finally {
      button.disabled = false;
    }
  };
  return createElement("div", {}, failureNote, button);
}

/**
 * Returns the URL of a page, for the site and namespace of `view`.
 *
 * @param {View} view
 * @param {string} page
 * @param {Record<string, string>} [parameters]
 */
export function formatUrl(view, page, parameters) {
  const query = new URLSearchParams({ site: view.site, namespace: view.namespace, ...parameters });
  return `#${page}?${query}`;
}

/**
 * @param {View} view
 * @param {string} workflowId
 */
export function createWorkflowLink(view, workflowId) {
  return createElement("a", { href: formatUrl(view, "history", { id: workflowId }) }, workflowId);
}

/** @param {string} selector */
export function getElement(selector) {
  return /** @type {HTMLElement} */ (document.querySelector(selector));
}

/**
 * Opens the page at `url`, and loads it again if it is the present one.
 *
 * @param {string} url
 */
export function navigateTo(url) {
  if (location.hash === url) {
    dispatchEvent(new HashChangeEvent("hashchange"));
  } else {
    location.hash = url;
  }
}
