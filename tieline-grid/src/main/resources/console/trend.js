// The chart of a field's history. A stale step has no value, and a degraded one may rest on held values. Both are shaded.
/** @typedef {{ unix_ms: number, min: number | null, mean: number | null, max: number | null, status: string }} Sample */
/** @typedef {{ step_ms: number, samples: Sample[], unreachable_sites: string[], note?: string }} Series */

import { formatField, formatLabel, formatTime, splitViewName } from "./format.js";
import { readView } from "./live-view.js";
import { loadMeterSeries } from "./meter-series.js";
import { createPath, Resource } from "./resource.js";
import { requestJson } from "./session.js";
import { createPanel } from "./tables.js";
import { addAction, createList, createText, createWidget } from "./widgets.js";

// The path is not a literal, so the type checker uses the package's declarations.
/** @type {{ default: typeof import("uplot") }} */
const { default: Plot } = await import(new URL("webjars/uplot/1.6.30/dist/uPlot.esm.js", import.meta.url).href);

const MINUTE_MS = 60_000;
const RANGES_MS = new Map([
  ["10 min", 10 * MINUTE_MS],
  ["1 h", 60 * MINUTE_MS],
  ["6 h", 360 * MINUTE_MS],
  ["1 day", 1440 * MINUTE_MS],
  ["1 week", 10_080 * MINUTE_MS],
]);

/** One request returns a meter's readings for this long. */
const MAX_METER_RANGE_MS = 60 * MINUTE_MS;
const METER_FIELDS = ["power_w", "voltage_mv", "energy_wh"];
const POLL_INTERVAL_MS = 10_000;
const HEIGHT_PX = 200;
const MAX_LISTED_COUNT = 3;
const SHADINGS = [
  { status: "stale", color: "#e5484d40", label: "■ Stale, and shaded" },
  { status: "degraded", color: "#f0b84030", label: "▲ Degraded, so values may be held, and shaded amber" },
];

/** The choice of range lasts across pages. */
let selectedRange = "10 min";

/** @param {string} path the view, the field and the length of the range, as query parameters @returns {Promise<Series>} */
function loadSeries(path) {
  const { view, field, range_ms } = Object.fromEntries(new URLSearchParams(path));
  const fromUnixMs = Date.now() - Number(range_ms);
  return splitViewName(view).type === "meter"
    ? loadMeterSeries(view, field, fromUnixMs)
    : requestJson(`${createPath("history", view)}?field=${field}&from_unix_ms=${fromUnixMs}`);
}

/** Returns each run of samples with `status` as its start and end. @param {Series} series @param {string} status */
function listIntervals({ samples, step_ms }, status) {
  /** @type {[number, number][]} */
  const intervals = [];
  for (const [index, sample] of samples.entries()) {
    if (sample.status !== status) continue;
    const endMs = samples[index + 1]?.unix_ms ?? sample.unix_ms + step_ms;
    if (samples[index - 1]?.status === status) intervals[intervals.length - 1][1] = endMs;
    else intervals.push([sample.unix_ms, endMs]);
  }
  return intervals;
}

/** Lists the last of `intervals` after `label`. @param {string} label @param {[number, number][]} intervals */
function describeIntervals(label, intervals) {
  const listed = intervals
    .slice(-MAX_LISTED_COUNT)
    .map(([startMs, endMs]) => `${formatTime(startMs)} to ${formatTime(endMs)}`);
  return listed.length ? `${label}: ${intervals.length > listed.length ? "…, " : ""}${listed.join(", ")}.` : "";
}

/** Says in words what the chart shows. @param {Series | null} series @param {string} field */
function describeSeries(series, field) {
  if (series === null) return "";
  if (series.samples.length === 0)
    return series.unreachable_sites.length
      ? "No reachable site has samples in this range."
      : "Nothing is recorded in this range yet.";
  const known = series.samples.filter(({ mean }) => mean !== null);
  const lowest = Math.min(...known.map(({ min }) => min ?? 0));
  const highest = Math.max(...known.map(({ max }) => max ?? 0));
  return [
    known.length ? `From ${formatField(field, lowest)} to ${formatField(field, highest)}.` : "No known value.",
    ...SHADINGS.map(({ status, label }) => describeIntervals(label, listIntervals(series, status))),
  ].join(" ");
}

/** @param {Element} element @param {() => Series | null} getSeries @param {() => string} getField */
function createPlot(element, getSeries, getField) {
  /** A canvas needs the resolved colour. @param {string} property */
  const getColor = (property) => getComputedStyle(element).getPropertyValue(property);
  const axis = { stroke: () => getColor("color"), grid: { stroke: "#8883" }, ticks: { show: false } };
  /** @param {string} label @param {number} width @returns {import("uplot").Series} */
  const createLine = (label, width) => ({
    label,
    width,
    stroke: () => getColor("accent-color"),
    points: { show: false },
    value: (_, value) => formatField(getField(), value),
  });
  /** @param {import("uplot")} plot */
  const shadeIntervals = ({ ctx, bbox, valToPos }) => {
    const series = getSeries();
    for (const { status, color } of SHADINGS) {
      ctx.fillStyle = color;
      for (const interval of series ? listIntervals(series, status) : []) {
        const [left, right] = interval.map((unixMs) =>
          Math.min(Math.max(valToPos(unixMs, "x", true), bbox.left), bbox.left + bbox.width),
        );
        ctx.fillRect(left, bbox.top, Math.max(1, right - left), bbox.height);
      }
    }
  };
  return new Plot(
    {
      width: element.clientWidth,
      height: HEIGHT_PX,
      ms: 1,
      cursor: { drag: { x: false } },
      series: [
        { value: (_, unixMs) => formatTime(unixMs) },
        createLine("Max", 0.3),
        createLine("Mean", 1.5),
        createLine("Min", 0.3),
      ],
      bands: [{ series: [1, 3], fill: "#4c8dff33" }],
      axes: [
        {
          ...axis,
          space: 80,
          size: 30,
          values: (_, ticks, _index, _space, stepMs) => ticks.map((unixMs) => formatTick(unixMs, stepMs)),
        },
        { ...axis, size: 80, values: (_, ticks) => ticks.map((value) => formatField(getField(), value)) },
      ],
      hooks: { drawAxes: [shadeIntervals] },
    },
    [[], [], [], []],
    /** @type {HTMLElement} */ (element),
  );
}

/** @param {number} unixMs @param {number} stepMs */
function formatTick(unixMs, stepMs) {
  const time = new Date(unixMs);
  return stepMs >= 1440 * MINUTE_MS
    ? time.toLocaleDateString([], { month: "short", day: "numeric" })
    : time.toLocaleTimeString([], { hourCycle: "h23", timeStyle: stepMs < MINUTE_MS ? "medium" : "short" });
}

/** Draws each sample until the start of the next. @param {import("uplot")} plot @param {Series | null} series @param {number} rangeMs */
function drawSeries(plot, series, rangeMs) {
  const samples = (series?.samples ?? []).flatMap((sample, index, all) => {
    const endMs = all[index + 1]?.unix_ms ?? sample.unix_ms + (series?.step_ms ?? 0);
    return [sample, { ...sample, unix_ms: Math.max(sample.unix_ms, endMs - 1) }];
  });
  const column = (/** @type {"min" | "mean" | "max"} */ name) => samples.map((sample) => sample[name]);
  plot.batch(() => {
    plot.setData([samples.map(({ unix_ms }) => unix_ms), column("max"), column("mean"), column("min")]);
    plot.setScale("x", { min: Date.now() - rangeMs, max: Date.now() });
  });
}

/** A list whose selection is `getValue`. @param {string} label @param {() => string[]} listValues @param {() => string} getValue @param {(value: string) => void} setValue */
function createSelect(label, listValues, getValue, setValue, format = (/** @type {string} */ value) => value) {
  const list = createList("select", "", listValues, String, (getOption) => {
    const option = createWidget("option", "", format(getOption()));
    option.element.setAttribute("value", getOption());
    return option;
  });
  const element = /** @type {HTMLSelectElement} */ (list.element);
  element.ariaLabel = label;
  element.addEventListener("change", () => setValue(element.value));
  const refresh = () => {
    list.refresh();
    element.hidden = element.length < 2;
    if (element.value !== getValue()) element.value = getValue();
  };
  return { element, refresh };
}

/** The trend of one of `listViews`, which the user selects. It is hidden without any. @param {() => string[]} listViews */
export function createTrendPanel(listViews) {
  let selectedView = "";
  let field = "power_w";
  const getView = () => (listViews().includes(selectedView) ? selectedView : (listViews()[0] ?? ""));
  const isMeter = () => splitViewName(getView()).type === "meter";
  const listRanges = () =>
    [...RANGES_MS].filter(([, rangeMs]) => !isMeter() || rangeMs <= MAX_METER_RANGE_MS).map(([name]) => name);
  const getRange = () => (listRanges().includes(selectedRange) ? selectedRange : listRanges()[0]);
  const getRangeMs = () => RANGES_MS.get(getRange()) ?? 0;
  const listFields = () =>
    isMeter()
      ? METER_FIELDS
      : Object.keys(readView(getView()).value ?? { [field]: 0 }).filter((name) => !name.endsWith("_ms"));

  let path = "";
  /** @type {Resource<Series>} */
  const resource = new Resource(path, POLL_INTERVAL_MS, loadSeries);
  // The reply for a former selection must not appear under the new labels.
  const getSeries = () => (resource.replyPath === path ? resource.reply : null);
  /** @type {import("uplot") | undefined} */
  let plot;
  /** @type {Series | null | undefined} */
  let drawnSeries;
  const chart = addAction(
    (element) => {
      if (element.clientWidth === 0) return;
      plot ??= createPlot(element, getSeries, () => field);
      if (plot.width !== element.clientWidth) plot.setSize({ width: element.clientWidth, height: HEIGHT_PX });
      if (drawnSeries !== getSeries()) drawSeries(plot, getSeries(), getRangeMs());
      drawnSeries = getSeries();
    },
    createWidget("div", "chart"),
  );
  const controls = createWidget(
    "span",
    "controls",
    createSelect("View", listViews, getView, (view) => (selectedView = view)),
    createSelect(
      "Field",
      listFields,
      () => field,
      (name) => (field = name),
      formatLabel,
    ),
    createSelect("Range", listRanges, getRange, (name) => (selectedRange = name)),
  );
  const panel = createPanel("Trend", resource, createText("span", "muted", getView), {
    table: createWidget(
      "div",
      "",
      chart,
      createText("p", "muted summary", () => `${describeSeries(getSeries(), field)} ${getSeries()?.note ?? ""}`.trim()),
    ),
    pager: controls,
  });
  const refresh = () => {
    panel.element.toggleAttribute("hidden", !getView());
    if (!getView()) return;
    const selectedPath = String(new URLSearchParams({ view: getView(), field, range_ms: String(getRangeMs()) }));
    if (path !== selectedPath) resource.setPath(selectedPath);
    path = selectedPath;
    panel.refresh();
  };
  return { element: panel.element, refresh };
}
