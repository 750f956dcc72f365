/** @import { Column } from "./tables.js" */
/** @typedef {{ name: string, state: keyof typeof STATES, age_ms: number | null, age_is_estimated: boolean, source_count: number }} Feed */

import { formatCount, formatDuration } from "./format.js";
import { Resource } from "./resource.js";
import { createPagedTable, createPanel, createTextColumn } from "./tables.js";
import { createBadge, createText } from "./widgets.js";

const PAGE_SIZE = 10;

const STATES = {
  lost: { rank: 0, status: "stale", text: "■ LOST" },
  unconfirmed: { rank: 1, status: "degraded", text: "▲ unconfirmed" },
  live: { rank: 2, status: "fresh", text: "● live" },
};

/** @param {Feed} feed */
function formatFeedAge({ age_ms, age_is_estimated }) {
  return age_ms === null ? "unknown" : `${age_is_estimated ? "about " : ""}${formatDuration(age_ms)}`;
}

/** @type {Column<Feed>[]} */
const COLUMNS = [
  createTextColumn("Feed", (feed) => feed.name),
  {
    label: "State",
    createCell: (getFeed) =>
      createBadge(
        () => STATES[getFeed().state].status,
        () => STATES[getFeed().state].text,
      ),
  },
  createTextColumn("Age", formatFeedAge, true),
  createTextColumn("Meters", (feed) => formatCount(feed.source_count), true),
];

/** Lists the feeds, lost ones first. */
export function createFeedPanel() {
  /** @type {Resource<{ feeds: Feed[], unreachable_sites: string[] }>} */
  const report = new Resource("/v1/feeds");
  const listFeeds = () =>
    (report.reply?.feeds ?? []).toSorted((first, second) => STATES[first.state].rank - STATES[second.state].rank);
  const count = createText("span", "muted", () => formatCount(report.reply?.feeds.length));
  return createPanel(
    "Feeds",
    report,
    count,
    createPagedTable(COLUMNS, listFeeds, (feed) => feed.name, PAGE_SIZE),
  );
}
