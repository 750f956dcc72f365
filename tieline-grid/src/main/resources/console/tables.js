// Tables, their pagers, and the panels that hold them.
/** @import { Resource } from "./resource.js" */
/** @import { Widget } from "./widgets.js" */

import { addAction, addStatus, createList, createText, createWidget } from "./widgets.js";

export const PAGE_SIZE = 50;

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
        return cell;
      }),
    ),
  );
  const head = createWidget("thead", "", createWidget("tr", "", ...headers));
  return createWidget("div", "table", createWidget("table", "", head, body));
}

/** `step` is -1 for the previous page and 1 for the next. @param {(step: number) => boolean} hasPage @param {(step: number) => void} showPage */
export function createPager(hasPage, showPage) {
  const buttons = [-1, 1].map((step) => {
    const button = createWidget("button", "", step < 0 ? "Previous" : "Next");
    button.element.addEventListener("click", () => hasPage(step) && showPage(step));
    return addAction((element) => element.setAttribute("aria-disabled", String(!hasPage(step))), button);
  });
  return addAction(
    (element) => element.toggleAttribute("hidden", !hasPage(-1) && !hasPage(1)),
    createWidget("span", "pager", ...buttons),
  );
}

/**
 * A table of one page of `listItems`, and its pager.
 * @template T
 * @param {Column<T>[]} columns @param {() => T[]} listItems @param {(item: T) => string} getKey @param {number} pageSize
 */
export function createPagedTable(columns, listItems, getKey, pageSize) {
  let pageIndex = 0;
  let pageCount = 0;
  const listPage = () => {
    const items = listItems();
    pageCount = Math.ceil(items.length / pageSize);
    pageIndex = Math.max(0, Math.min(pageIndex, pageCount - 1));
    return items.slice(pageIndex * pageSize, (pageIndex + 1) * pageSize);
  };
  const pager = createPager(
    (step) => pageIndex + step >= 0 && pageIndex + step < pageCount,
    (step) => {
      pageIndex += step;
    },
  );
  return { table: createTable(columns, listPage, getKey), pager };
}

/**
 * Polls `resource` for a table, and says when its reply is old or incomplete.
 * @param {string} title
 * @param {Resource<{ unreachable_sites?: string[], topology_changing?: boolean }>} resource
 * @param {Widget} summary @param {{ table: Widget, pager: Widget }} content
 */
export function createPanel(title, resource, summary, { table, pager }) {
  const describeGaps = () => {
    const sites = resource.reply?.unreachable_sites ?? [];
    if (sites.length) return `■ INCOMPLETE: no answer from ${sites.join(", ")}`;
    return resource.reply?.topology_changing ? "▲ The topology is changing, so this list may be incomplete" : "";
  };
  const panel = createWidget(
    "section",
    "panel",
    createWidget("div", "line", createWidget("h2", "", title, " ", summary), pager),
    createText("p", "notice", () => `${resource.describeProblem()} ${describeGaps()}`.trim()),
    addStatus(() => (resource.isStale() ? "stale" : "fresh"), table),
  );
  panel.element.setAttribute("aria-label", title);
  return addAction(() => resource.refresh(), panel);
}
