// Tables, their pagers, and the panels that hold them.
/** @import { Resource } from "./resource.js" */
/** @import { Widget } from "./widgets.js" */

import { addAction, addStatus, createList, createText, createWidget } from "./widgets.js";

/** On a phone each row takes several lines. The width is that of console.css. */
export const PAGE_SIZE = matchMedia("(max-width: 699px)").matches ? 10 : 50;

/** A cell with more characters may wrap at any of them. */
const MAX_UNWRAPPED_LENGTH = 16;

/**
 * @template T
 * @typedef {{ label: string, numeric?: boolean, createCell: (getItem: () => T) => Widget }} Column
 */

/**
 * @template T
 * @param {string} label @param {(item: T) => string} format @returns {Column<T>}
 */
export function createTextColumn(label, format, numeric = false) {
  return { label, numeric, createCell: (getItem) => createText("span", "", () => format(getItem())) };
}

/**
 * A table that is hidden while it has no rows.
 * @template T
 * @param {Column<T>[]} columns @param {() => T[]} listItems @param {(item: T) => string} getKey
 */
export function createTable(columns, listItems, getKey) {
  const headers = columns.map(({ label, numeric }) => createWidget("th", numeric ? "number" : "", label));
  const body = createList("tbody", "", listItems, getKey, (getItem) =>
    createWidget(
      "tr",
      "",
      ...columns.map(({ label, numeric, createCell }) => {
        const cell = createWidget("td", numeric ? "number" : "", createCell(getItem));
        // A narrow screen has no header row.
        cell.element.setAttribute("data-label", label);
        const refresh = () => {
          cell.refresh();
          cell.element.classList.toggle("long", !numeric && cell.element.textContent.length > MAX_UNWRAPPED_LENGTH);
        };
        return { element: cell.element, refresh };
      }),
    ),
  );
  const head = createWidget("thead", "", createWidget("tr", "", ...headers));
  return createWidget("div", "table", createWidget("table", "", head, body));
}

/**
 * A list's position is part of the browser's history entry, so that going back returns to it.
 * @template T
 * @param {string} key names the list among those of one page @param {T} defaultPosition @returns {T}
 */
export function loadPosition(key, defaultPosition) {
  return history.state?.[key] ?? defaultPosition;
}

/** @param {string} key @param {unknown} position */
export function savePosition(key, position) {
  history.replaceState({ ...history.state, [key]: position }, "");
}

/**
 * `step` is -1 for the previous page and 1 for the next.
 * @param {(step: number) => boolean} hasPage @param {(step: number) => void} showPage
 * @param {() => { pageIndex: number, pageCount: number } | null} getShownPage null while the rows are another page's
 */
export function createPager(hasPage, showPage, getShownPage) {
  const describePage = () => {
    const page = getShownPage();
    return page ? `Page ${page.pageIndex + 1} of ${Math.max(page.pageIndex + 1, page.pageCount)}` : "Loading…";
  };
  const buttons = [-1, 1].map((step) => {
    const button = createWidget("button", "", step < 0 ? "Previous" : "Next");
    button.element.addEventListener("click", () => hasPage(step) && showPage(step));
    return addAction((element) => element.setAttribute("aria-disabled", String(!hasPage(step))), button);
  });
  return addAction(
    (element) => element.toggleAttribute("hidden", !hasPage(-1) && !hasPage(1)),
    createWidget("span", "pager", createText("span", "muted", describePage), ...buttons),
  );
}

/**
 * A table of one page of `listItems`, and its pager.
 * @template T
 * @param {Column<T>[]} columns @param {() => T[]} listItems @param {(item: T) => string} getKey @param {number} pageSize
 */
export function createPagedTable(columns, listItems, getKey, pageSize) {
  const positionKey = columns.map(({ label }) => label).join();
  let pageIndex = loadPosition(positionKey, 0);
  let pageCount = 0;
  const listPage = () => {
    const items = listItems();
    pageCount = Math.ceil(items.length / pageSize);
    // A list is empty until its first reply, which must not reset a loaded position.
    if (pageCount > 0) pageIndex = Math.min(pageIndex, pageCount - 1);
    return items.slice(pageIndex * pageSize, (pageIndex + 1) * pageSize);
  };
  const pager = createPager(
    (step) => pageIndex + step >= 0 && pageIndex + step < pageCount,
    (step) => {
      pageIndex += step;
      savePosition(positionKey, pageIndex);
    },
    () => ({ pageIndex, pageCount }),
  );
  return { table: createTable(columns, listPage, getKey), pager };
}

/**
 * Polls `resource` for a table, and says when its reply is old or incomplete.
 * @param {string} title @param {Resource<any>} resource @param {Widget} summary
 * @param {{ table: Widget, pager: Widget, describeOmissions?: () => string }} content
 */
export function createPanel(title, resource, summary, { table, pager, describeOmissions = () => "" }) {
  const describeNotice = () =>
    [resource.describeProblem(), resource.describeGaps(), describeOmissions()].filter(Boolean).join(" ");
  const panel = createWidget(
    "section",
    "panel",
    createWidget("div", "line", createWidget("h2", "", title, " ", summary), pager),
    createText("p", "notice", describeNotice),
    addStatus(() => (resource.isStale() ? "stale" : "fresh"), table),
  );
  panel.element.setAttribute("aria-label", title);
  return addAction(() => resource.refresh(), panel);
}
