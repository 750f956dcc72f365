// Widgets that show subscribed views.
/** @import { ViewValue } from "tieline" */
/** @import { Column } from "./tables.js" */

import { listRegions } from "./cluster.js";
import {
  formatField,
  formatLabel,
  formatPower,
  formatRowField,
  formatStatus,
  getDisplayStatus,
  NO_VALUE,
  splitViewName,
} from "./format.js";
import { openView, readView, SAMPLE_COUNT } from "./live-view.js";
import {
  addAction,
  addStatus,
  createBadge,
  createLink,
  createList,
  createText,
  createWidget,
  setText,
} from "./widgets.js";

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

/** A card shows those of these fields that are not 0. A meter counts as dark once, whether at 0 V, silent or both. */
const SUMMARY_FIELDS = [
  "meter_count",
  "dark_meter_count",
  "unreachable_meter_count",
  "overloaded_transformer_count",
  "held_power_w",
  "stale_power_w",
];

/** @param {string} name @param {string} tag @param {(value: ViewValue) => string} format */
export function createValue(name, tag, format, className = "") {
  return addStatus(
    () => readView(name).status,
    createText(tag, `value ${className}`, () => {
      const { value } = readView(name);
      return value ? format(value) : NO_VALUE;
    }),
  );
}

/** @param {string} name @param {string} field */
function createFieldValue(name, field, className = "") {
  return createValue(name, "span", (value) => formatRowField(field, value), className);
}

/** A power of which no part is live looks like a stale one. @param {string} name */
function createPowerValue(name) {
  const getStatus = () => {
    const { status, value } = readView(name);
    // A meter has neither count.
    return status === "degraded" && value?.held_meter_count === value?.meter_count ? "stale" : status;
  };
  return addStatus(
    getStatus,
    createText("span", "value power", () => formatPower(readView(name).value?.power_w)),
  );
}

/** `showsVersion` adds the last version to a stale status. @param {string} name */
function createStatusBadge(name, showsVersion = false) {
  return createBadge(
    () => getDisplayStatus(readView(name)),
    () => {
      const view = readView(name);
      return formatStatus(view) + (showsVersion && view.reason && view.value ? ` · v${view.version}` : "");
    },
  );
}

/** A plot of the power in the last minute, labelled with its highest and lowest value. @param {string} name */
function createTrend(name) {
  const plot = document.createElementNS(SVG_NAMESPACE, "svg");
  const path = plot.appendChild(document.createElementNS(SVG_NAMESPACE, "path"));
  plot.setAttribute("viewBox", `0 0 ${SAMPLE_COUNT - 1} 1`);
  plot.setAttribute("preserveAspectRatio", "none");
  plot.setAttribute("aria-label", "Power in the last minute");
  const scale = createWidget("span", "scale");
  const drawSamples = () => {
    const { samples } = openView(name);
    const known = samples.filter((power) => power !== null);
    const [minimum, maximum] = [Math.min(...known), Math.max(...known)];
    const steps = samples.map((power, index) =>
      power === null
        ? ""
        : `${samples[index - 1] == null ? "M" : "L"}${index} ${maximum > minimum ? (maximum - power) / (maximum - minimum) : 0.5}`,
    );
    if (path.getAttribute("d") !== steps.join("")) path.setAttribute("d", steps.join(""));
    setText(scale.element, known.length ? `${formatPower(maximum)}\n${formatPower(minimum)}` : "");
  };
  return addAction(drawSamples, createWidget("div", "trend", `−${SAMPLE_COUNT} s`, plot, scale));
}

/** @param {ViewValue} value */
function formatSummary(value) {
  const fields =
    "voltage_mv" in value ? ["voltage_mv", "timestamp_ms"] : SUMMARY_FIELDS.filter((field) => value[field]);
  return fields
    .map((field) => `${formatLabel(field)} ${formatField(field, value[field])}`.replaceAll(" ", "\u00a0"))
    .join(" · ");
}

/** A view; for a region, with its part in each site. @param {string} name */
export function createCard(name) {
  const listParts = () =>
    listRegions().find((region) => [region.view, region.globalView].includes(name))?.localViews ?? [];
  const card = createWidget(
    "article",
    "card",
    createWidget(
      "div",
      "line",
      createLink(() => name),
      createStatusBadge(name, true),
    ),
    createWidget("div", "line", createPowerValue(name), createTrend(name)),
    createValue(name, "div", formatSummary, "muted"),
    createList("div", "parts", listParts, String, (getPart) =>
      createWidget(
        "div",
        "line",
        createLink(getPart, () => splitViewName(getPart()).id),
        createFieldValue(getPart(), "power_w"),
        createStatusBadge(getPart()),
      ),
    ),
  );
  card.element.setAttribute("data-view", name);
  return addStatus(() => getDisplayStatus(readView(name)), card);
}

/** Every field of a view, and its version. @param {string} name */
export function createFieldList(name) {
  const listFields = () => {
    const value = readView(name).value ?? {};
    // A reading without a sequence has its timestamp in that field.
    return Object.keys(value).filter((field) => field !== "sequence" || value.sequence !== value.timestamp_ms);
  };
  return createWidget(
    "section",
    "panel",
    createText("h2", "", () => `Fields of version ${readView(name).version ?? NO_VALUE}`),
    createList("div", "fields", listFields, String, (getField) =>
      createWidget(
        "div",
        "line",
        createWidget("span", "muted", formatLabel(getField())),
        createFieldValue(name, getField()),
      ),
    ),
  );
}

/** @type {Column<{ view: string }>} */
export const NAME_COLUMN = { label: "View", createCell: (getItem) => createLink(() => getItem().view) };

/** Columns that subscribe to the view of their row. @param {string[]} fields @returns {Column<{ view: string }>[]} */
export function createLiveColumns(...fields) {
  /** @param {string} field @returns {Column<{ view: string }>} */
  const createColumn = (field) => ({
    label: formatLabel(field),
    numeric: true,
    createCell: (getItem) => createFieldValue(getItem().view, field),
  });
  return [
    NAME_COLUMN,
    { label: "Status", createCell: (getItem) => createStatusBadge(getItem().view) },
    { label: "Last minute", createCell: (getItem) => createTrend(getItem().view) },
    ...fields.map(createColumn),
  ];
}
