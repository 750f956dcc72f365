// The newest events of the views. Those of one substation's transformers share a row.
/** @import { EventPage, RecordedEvent } from "tieline" */
/** @typedef {{ first: RecordedEvent, views: Set<string>, durationsMs: number[] }} Row */

import { cluster } from "./cluster.js";
import { formatCount, formatDuration, formatPower, formatTime, formatWords, splitViewName } from "./format.js";
import { Resource } from "./resource.js";
import { requestJson } from "./session.js";
import { createPagedTable, createPanel, createTextColumn, PAGE_SIZE } from "./tables.js";
import { createBadge, createLink, createText } from "./widgets.js";

const MAX_EVENT_COUNT = 2000;
const MAX_REQUEST_COUNT = 8;
const GROUP_SPAN_MS = 15_000;

/** The label and the colour of each type that is not shown under its name. @type {Record<string, [string, string]>} */
const TYPES = {
  outage_start: ["✕ outage", "stale"],
  outage_end: ["● supply restored", "fresh"],
  overload_start: ["▲ overload", "stale"],
  overload_end: ["● overload ended", "fresh"],
  feed_lost: ["■ feed lost", "degraded"],
  feed_restored: ["● feed restored", "fresh"],
  recording_gap: ["■ not recorded", "degraded"],
};

/** Joins up to `MAX_EVENT_COUNT` events into one page. @param {string} path @param {Record<string, string>} parameters */
async function readPages(path, parameters) {
  /** @type {RecordedEvent[]} */
  const events = [];
  /** @type {string[]} */
  const unreachableSites = [];
  let { cursor = "" } = parameters;
  let hasMore = true;
  for (let count = 0; hasMore && count < MAX_REQUEST_COUNT && events.length < MAX_EVENT_COUNT; count++) {
    /** @type {EventPage} */
    const page = await requestJson(
      `${path}?${new URLSearchParams({ ...parameters, limit: String(MAX_EVENT_COUNT), cursor })}`,
    );
    events.push(...page.events);
    unreachableSites.push(...page.unreachable_sites);
    cursor = page.next_cursor;
    hasMore = page.has_more;
  }
  return { events, cursor, hasMore, unreachableSites: [...new Set(unreachableSites)] };
}

/**
 * Returns a loader that reads the newest events, and then follows the log by a cursor. A time would not do, because an
 * outage is logged a silence timeout after it began.
 * @param {string} view
 */
function createLoader(view) {
  /** @type {RecordedEvent[]} */
  let events = [];
  /** The position in every partition; null until all have answered, and after falling behind. @type {string | null} */
  let cursor = null;
  let wasComplete = true;
  const viewTypes =
    splitViewName(view).type === "meter"
      ? ["meter"]
      : ["site", ...(cluster.reply?.types ?? []).map(({ name }) => name).filter((name) => name !== "meter")];
  const filter = { view, view_type: viewTypes.join() };

  /** @param {string} path */
  const readNewest = async (path) => {
    // No event matches, so this only finds the end of the log.
    const end = wasComplete ? await readPages(path, { from_unix_ms: String(Number.MAX_SAFE_INTEGER) }) : null;
    const page = await readPages(path, { ...filter, order: "newest_first" });
    wasComplete = page.unreachableSites.length === 0;
    if (wasComplete && end && !end.hasMore && end.unreachableSites.length === 0) cursor = end.cursor;
    return page;
  };
  /** @param {string} path @param {string} startCursor */
  const readNext = async (path, startCursor) => {
    const page = await readPages(path, { ...filter, cursor: startCursor });
    cursor = page.hasMore ? null : page.cursor;
    return page;
  };
  return async (/** @type {string} */ path) => {
    const page = await (cursor === null ? readNewest(path) : readNext(path, cursor));
    events = [...new Map([...events, ...page.events].map((event) => [event.id, event])).values()]
      .sort((first, second) => second.unix_ms - first.unix_ms)
      .slice(0, MAX_EVENT_COUNT);
    return { rows: groupEvents(events, view), eventCount: events.length, unreachable_sites: page.unreachableSites };
  };
}

/**
 * Events share a row only if they have the same cause. A substation's page lists its transformers one by one.
 * @param {RecordedEvent[]} events newest first @param {string} view
 */
function groupEvents(events, view) {
  /** @type {Row[]} */
  const rows = [];
  /** @type {Map<string, Row>} */
  const rowsByKey = new Map();
  for (const event of events.toReversed()) {
    const { parent_view, topology_version, duration_ms } = event.value;
    const group = topology_version ?? (parent_view && parent_view !== view ? parent_view : event.id);
    const key = JSON.stringify([event.type, group, describeCause(event.value)]);
    const durationsMs = duration_ms === undefined || event.type === "feed_lost" ? [] : [Number(duration_ms)];
    const row = rowsByKey.get(key);
    if (row && event.unix_ms - row.first.unix_ms <= GROUP_SPAN_MS && (topology_version || !row.views.has(event.view))) {
      row.views.add(event.view);
      row.durationsMs.push(...durationsMs);
    } else {
      rows.push({ first: event, views: new Set([event.view]), durationsMs });
      rowsByKey.set(key, rows[rows.length - 1]);
    }
  }
  return rows.reverse();
}

/** @param {Row} row */
function describeRow({ first: { type, value }, views, durationsMs }) {
  if (type === "topology_change") return `version ${value.topology_version}`;
  const extent = views.size > 1 ? `at ${formatCount(views.size)} of its transformers` : describeExtent(type, value);
  return [extent, describeDurations(durationsMs), describeCause(value)].filter(Boolean).join(" · ");
}

/** Returns the range of `durationsMs`. @param {number[]} durationsMs */
function describeDurations(durationsMs) {
  if (durationsMs.length === 0) return "";
  const bounds = new Set([Math.min(...durationsMs), Math.max(...durationsMs)].map(formatDuration));
  return `after ${[...bounds].join(" to ")}`;
}

/** @param {RecordedEvent["value"]} value */
function describeCause({ feed, rule, action, armed, token, reason }) {
  return [feed, rule, action, armed === false && "dry run", token && `by ${token}`, reason].filter(Boolean).join(" · ");
}

/** @param {string} type @param {RecordedEvent["value"]} value */
function describeExtent(type, value) {
  if (type === "overload_start") return formatPower(Number(value.power_w));
  if (type === "feed_lost") return `${value.unreachable_source_count} meters`;
  return type === "outage_start" && value.meter_count
    ? `${value.matching_source_count} of ${value.meter_count} meters at first`
    : "";
}

/** @param {() => Row} getRow */
function createViewCell(getRow) {
  if (splitViewName(getRow().first.view).type === "site")
    return createText("span", "", () => [...getRow().views].join(", "));
  return createLink(() => (getRow().views.size > 1 ? String(getRow().first.value.parent_view) : getRow().first.view));
}

/** @param {string} view empty for the whole grid */
export function createTimelinePanel(view) {
  const resource = new Resource("/v1/events", undefined, createLoader(view));
  /** @type {import("./tables.js").Column<Row>[]} */
  const columns = [
    createTextColumn("Time", (row) => formatTime(row.first.unix_ms)),
    {
      label: "Event",
      createCell: (getRow) => {
        const { type } = getRow().first;
        const [label, status] = TYPES[type] ?? [formatWords(type), "unknown"];
        return createBadge(
          () => status,
          () => label,
        );
      },
    },
    { label: "View", createCell: createViewCell },
    createTextColumn("Details", describeRow),
  ];
  const summary = createText("span", "muted", () =>
    resource.reply?.eventCount === MAX_EVENT_COUNT
      ? `the newest ${formatCount(MAX_EVENT_COUNT)} events`
      : formatCount(resource.reply?.rows.length),
  );
  return createPanel(
    "Timeline",
    resource,
    summary,
    createPagedTable(
      columns,
      () => resource.reply?.rows ?? [],
      (row) => row.first.id,
      PAGE_SIZE,
    ),
  );
}
