// Widgets write users' text only through textContent. Each has an element and refreshes it in place.
/** @import { LiveView } from "./live-view.js" */
/** @import { ViewValue } from "tieline" */
/** @typedef {{ element: Element, refresh: () => void }} Widget */

import { formatCount, formatPower, formatStatus, splitViewName } from "./format.js";
import { compareSeverity, SAMPLE_COUNT } from "./live-view.js";

const SORT_INTERVAL_MS = 2000;
const VISIBLE_ROW_COUNT = 25;

/** @type {Record<string, (value: ViewValue) => string>} */
const AGGREGATE_COLUMNS = {
  Power: (value) => formatPower(value.power_w),
  Meters: (value) => formatCount(value.meter_count),
  "De-energized": (value) => formatCount(value.deenergized_meter_count),
  Silent: (value) => formatCount(value.silent_meter_count),
  Unreachable: (value) => formatCount(value.unreachable_meter_count),
  Overloads: (value) => formatCount(value.overloaded_transformer_count),
};

/** @type {Record<string, (value: ViewValue) => string>} */
const METER_COLUMNS = {
  Power: (value) => formatPower(value.power_w),
  Voltage: (value) => (value.voltage_mv === null ? "–" : `${(value.voltage_mv / 1000).toFixed(1)} V`),
  Readings: (value) => formatCount(value.reading_count),
};

/** @param {string} tag @param {string} className @param {(Element | Widget | string)[]} children @returns {Widget} */
export function createWidget(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(
    ...children.map((child) => (typeof child === "string" || child instanceof Element ? child : child.element)),
  );
  const widgets = children.filter((child) => typeof child !== "string" && "refresh" in child);
  return {
    element,
    refresh: () => {
      for (const widget of widgets) widget.refresh();
    },
  };
}

/** @param {Element} element @param {string} text */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/** @param {string} tag @param {string} className @param {() => string} getText @returns {Widget} */
export function createText(tag, className, getText) {
  const { element } = createWidget(tag, className);
  return { element, refresh: () => setText(element, getText()) };
}

/** Keeps the widget's data-status attribute current. @param {() => string} getStatus @param {Widget} widget @returns {Widget} */
export function addStatus(getStatus, { element, refresh }) {
  return {
    element,
    refresh: () => {
      element.setAttribute("data-status", getStatus());
      refresh();
    },
  };
}

/** @param {LiveView} live @param {string} tag @param {(value: ViewValue) => string} format */
function createValue(live, tag, format, className = "") {
  return addStatus(
    () => live.view.status,
    createText(tag, `value ${className}`, () => (live.view.value ? format(live.view.value) : "–")),
  );
}

/** @param {LiveView} live */
function createBadge(live) {
  return addStatus(
    () => live.view.status,
    createText("span", "badge", () => formatStatus(live.view)),
  );
}

/** @param {string} name */
function createLink(name, label = name) {
  const { element } = createWidget("a", "", label);
  element.setAttribute("href", `#view=${encodeURIComponent(name)}`);
  return element;
}

/** @param {LiveView} live @returns {Widget} */
function createTrend(live) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", "svg");
  const path = element.appendChild(document.createElementNS("http://www.w3.org/2000/svg", "path"));
  element.setAttribute("viewBox", `0 -0.1 ${SAMPLE_COUNT - 1} 1.2`);
  element.setAttribute("preserveAspectRatio", "none");
  element.setAttribute("aria-label", "Power in the last minute");
  const refresh = () => {
    const { samples } = live;
    const known = samples.filter((power) => power !== null);
    const maximum = Math.max(...known);
    const range = maximum - Math.min(...known);
    const steps = samples.map((power, index) =>
      power === null
        ? ""
        : `${samples[index - 1] == null ? "M" : "L"}${index} ${range ? (maximum - power) / range : 0.5}`,
    );
    path.setAttribute("d", steps.join(""));
  };
  return { element, refresh };
}

/** @param {string} name */
function getColumns(name) {
  return splitViewName(name).type === "meter" ? METER_COLUMNS : AGGREGATE_COLUMNS;
}

/** A view with its per-site parts. @param {LiveView} live @param {LiveView[]} parts */
export function createCard(live, parts) {
  const columns = Object.entries(getColumns(live.name)).slice(1);
  const partLines = parts.map((part) =>
    createWidget(
      "div",
      "line",
      createLink(part.name, splitViewName(part.name).id),
      createValue(part, "span", AGGREGATE_COLUMNS.Power),
      createBadge(part),
    ),
  );
  const card = createWidget(
    "article",
    "card",
    createWidget("div", "line", createLink(live.name), createBadge(live)),
    createWidget("div", "line", createValue(live, "span", AGGREGATE_COLUMNS.Power, "power"), createTrend(live)),
    createValue(
      live,
      "div",
      (value) =>
        columns
          .filter(([, format]) => format(value) !== "0")
          .map(([label, format]) => `${label} ${format(value)}`)
          .join(" · "),
      "muted",
    ),
    createValue(live, "div", (value) =>
      value.stale_input_count
        ? `${formatPower(value.stale_power_w)} is held from ${formatCount(value.stale_input_count)} stale inputs`
        : "",
    ),
    ...(parts.length ? [createWidget("div", "parts", ...partLines)] : []),
  );
  card.element.setAttribute("data-view", live.name);
  return addStatus(() => live.view.status, card);
}

/** Every field of a view. @param {LiveView} live @param {string[]} fields */
export function createFieldTable(live, fields) {
  return createWidget(
    "table",
    "",
    ...fields.map((field) =>
      createWidget(
        "tr",
        "",
        createWidget("th", "", field),
        createValue(live, "td", (value) => formatCount(value[field])),
      ),
    ),
  );
}

/** The worst of `views`, sorted again every two seconds. @param {LiveView[]} views @returns {Widget} */
export function createTable(views) {
  const columns = getColumns(views[0]?.name ?? "");
  const header = createWidget(
    "tr",
    "",
    ...["View", "Status", ...Object.keys(columns), "Last minute"].map((label) => createWidget("th", "", label)),
  );
  const { element } = createWidget("table", "");
  /** @type {Map<LiveView, Widget>} */
  let rows = new Map();
  let sortTimeMs = -Infinity;
  /** @param {LiveView} live */
  const createRow = (live) =>
    createWidget(
      "tr",
      "",
      createWidget("td", "", createLink(live.name)),
      createWidget("td", "", createBadge(live)),
      ...Object.values(columns).map((format) => createValue(live, "td", format)),
      createWidget("td", "", createTrend(live)),
    );
  const refresh = () => {
    if (performance.now() - sortTimeMs > SORT_INTERVAL_MS) {
      if (views.some((live) => live.view.value)) sortTimeMs = performance.now();
      rows = new Map(
        views
          .toSorted(compareSeverity)
          .slice(0, VISIBLE_ROW_COUNT)
          .map((live) => [live, rows.get(live) ?? createRow(live)]),
      );
      element.replaceChildren(header.element, ...[...rows.values()].map((row) => row.element));
    }
    for (const row of rows.values()) row.refresh();
  };
  return { element, refresh };
}
