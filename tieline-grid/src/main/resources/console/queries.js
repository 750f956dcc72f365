// Panels that page through /v1/queries.
/** @import { ViewValue } from "tieline" */
/** @import { Column } from "./tables.js" */
/** @typedef {{ view: string, site: string, parent: string | null, lost_feed: string | null, since_unix_ms: number | null, value: ViewValue }} Match */
/** @typedef {{ matches: Match[], total_count: number, next_cursor: string | null, topology_changing: boolean, unreachable_sites: string[] }} Page */
/** `status` colours a count above 0. @typedef {{ name: string, title: string, status: string, columns: Column<Match>[] }} Query */

import { formatCount, formatField, formatLabel, formatTime, NO_VALUE, splitViewName } from "./format.js";
import { readView } from "./live-view.js";
import { Resource } from "./resource.js";
import { createPager, createPanel, createTable, createTextColumn, loadPosition, savePosition } from "./tables.js";
import { createLiveColumns, createValue, NAME_COLUMN } from "./views.js";
import { addAction, addStatus, createBadge, createLink, createText } from "./widgets.js";

/** A search reads every id in the cluster. */
const SEARCH_INTERVAL_MS = 10_000;

/** @type {Column<Match>} */
const SINCE_COLUMN = createTextColumn("Since", (match) => formatTime(match.since_unix_ms));

/** @param {string[]} fields @returns {Column<Match>[]} */
function createValueColumns(...fields) {
  return fields.map((field) =>
    createTextColumn(formatLabel(field), (match) => formatField(field, match.value[field]), true),
  );
}

/** Marks an overload that the live meters alone do not show. @param {string} field @returns {Column<Match>} */
function createOverloadColumn(field) {
  /** @param {Match} match */
  const isHeld = ({ value }) => Math.abs((value.power_w ?? 0) - (value.held_power_w ?? 0)) <= (value.rating_va ?? 0);
  return {
    label: formatLabel(field),
    numeric: true,
    createCell: (getMatch) =>
      addStatus(
        () => (isHeld(getMatch()) ? "stale" : "fresh"),
        createText(
          "span",
          "value",
          () => formatField(field, getMatch().value[field]) + (isHeld(getMatch()) ? " (held)" : ""),
        ),
      ),
  };
}

/** @param {unknown} confirmed */
function formatEvidence(confirmed) {
  return confirmed ? "✕ last gasp" : "▲ unconfirmed";
}

/** @param {ViewValue | null} value */
function formatDarkMeters(value) {
  return `${formatCount(value?.dark_meter_count)} of ${formatCount(value?.meter_count)}`;
}

/** @param {Match} meter */
function describeAbsence({ lost_feed, value }) {
  if (value.voltage_mv === 0) return "last gasp";
  if (lost_feed !== null) return `lost feed ${lost_feed}`;
  return value.power_w === null ? "never reported" : "no current reading";
}

/** @type {Query} */
export const MISSING_METERS = {
  name: "missing_meters",
  title: "Missing meters",
  status: "degraded",
  columns: [
    NAME_COLUMN,
    SINCE_COLUMN,
    {
      label: "Transformer",
      createCell: (getMatch) => {
        const getParent = () => getMatch().parent ?? "";
        return createLink(getParent, () => splitViewName(getParent()).id);
      },
    },
    createTextColumn("Cause", describeAbsence),
    ...createValueColumns("power_w"),
  ],
};

/** @type {Query[]} */
export const PROBLEM_QUERIES = [
  {
    name: "outages",
    title: "Outages",
    status: "out",
    columns: [
      NAME_COLUMN,
      SINCE_COLUMN,
      createTextColumn("Site", (match) => match.site),
      createTextColumn("Evidence", ({ value }) => formatEvidence(value.is_confirmed)),
      createTextColumn("Dark meters", ({ value }) => formatDarkMeters(value), true),
    ],
  },
  {
    name: "overloads",
    title: "Overloads",
    status: "out",
    columns: [
      NAME_COLUMN,
      SINCE_COLUMN,
      ...["load_percent", "power_w"].map(createOverloadColumn),
      ...createValueColumns("rating_va", "held_power_w"),
    ],
  },
  {
    name: "unreachable_transformers",
    title: "Behind a lost gateway",
    status: "stale",
    columns: [
      NAME_COLUMN,
      SINCE_COLUMN,
      createTextColumn("Feed", (match) => match.lost_feed ?? NO_VALUE),
      createTextColumn("Meters", ({ value }) => `${value.unreachable_meter_count} of ${value.meter_count}`, true),
    ],
  },
  MISSING_METERS,
];

/** A match with a parent stands for that substation, all of which is dark. @type {Query} */
export const GROUPED_OUTAGES = {
  ...PROBLEM_QUERIES[0],
  name: "grouped_outages",
  columns: [
    { label: NAME_COLUMN.label, createCell: (getMatch) => createLink(() => getMatch().parent ?? getMatch().view) },
    ...PROBLEM_QUERIES[0].columns.slice(1, -2),
    createTextColumn("Evidence", ({ parent, value }) =>
      formatEvidence(parent ? readView(parent).value?.deenergized_meter_count : value.is_confirmed),
    ),
    createTextColumn(
      "Dark meters",
      ({ parent, value }) => formatDarkMeters(parent ? readView(parent).value : value),
      true,
    ),
  ],
};

/** @type {Query} */
export const TRANSFORMERS = {
  name: "transformers",
  title: "Transformers",
  status: "unknown",
  columns: [
    ...createLiveColumns("meter_count", "dark_meter_count", "power_w"),
    ...createValueColumns("rating_va"),
    {
      label: formatLabel("load_percent"),
      numeric: true,
      createCell: (getMatch) =>
        createValue(getMatch().view, "span", ({ power_w }) => {
          const { rating_va } = getMatch().value;
          return formatField(
            "load_percent",
            rating_va && power_w != null ? Math.ceil((100 * Math.abs(power_w)) / rating_va) : null,
          );
        }),
    },
  ],
};

/** @type {Query} */
export const METERS = {
  name: "meters",
  title: "Meters",
  status: "unknown",
  columns: createLiveColumns("power_w", "voltage_mv", "timestamp_ms"),
};

/** @param {Query} query @param {{ view?: string, search?: string }} filter @param {number} pageSize */
export function createQueryPanel({ name, title, status, columns }, filter, pageSize) {
  // `cursors` has those of the pages up to `pageIndex`, and of the later pages that were shown before.
  let { cursors, pageIndex } = loadPosition(name, { cursors: [""], pageIndex: 0 });
  const createPath = () =>
    `/v1/queries/${name}?${new URLSearchParams({ ...filter, limit: String(pageSize), cursor: cursors[pageIndex] })}`;
  /** @type {Resource<Page>} */
  const page = new Resource(createPath(), filter.search ? SEARCH_INTERVAL_MS : undefined);
  const getCurrentReply = () => (page.replyPath === createPath() ? page.reply : null);
  /** @param {number} index */
  const findCursor = (index) => {
    const reply = getCurrentReply();
    return reply && index > pageIndex ? reply.next_cursor : (cursors[index] ?? null);
  };
  /** @param {number} index */
  const showPage = (index) => {
    const cursor = findCursor(index) ?? "";
    if (cursors[index] !== cursor) cursors = [...cursors.slice(0, index), cursor];
    pageIndex = index;
    savePosition(name, { cursors, pageIndex });
    page.setPath(createPath());
  };
  const pager = createPager(
    (step) => findCursor(pageIndex + step) !== null,
    (step) => showPage(pageIndex + step),
    () => {
      const reply = getCurrentReply();
      return reply && { pageIndex, pageCount: Math.ceil(reply.total_count / pageSize) };
    },
  );
  const count = createBadge(
    () => (page.reply?.total_count ? status : "unknown"),
    () => `${page.reply?.unreachable_sites.length ? "≥ " : ""}${formatCount(page.reply?.total_count)}`,
  );
  const table = createTable(
    columns,
    () => page.reply?.matches ?? [],
    (match) => match.view,
  );
  const leaveEmptyPage = () => {
    const reply = getCurrentReply();
    if (pageIndex > 0 && reply && (reply.matches.length === 0 || reply.total_count <= pageSize)) showPage(0);
  };
  return addAction(leaveEmptyPage, createPanel(title, page, count, { table, pager }));
}
