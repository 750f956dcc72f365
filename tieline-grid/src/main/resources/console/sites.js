// A site's region_local views depend on that site alone, so their proofs show the state of the link to it.
/** @import { LiveView } from "./live-view.js" */

import { formatAge, formatCount } from "./format.js";
import { addStatus, createText, createWidget } from "./widgets.js";

/** @typedef {{ name: string, nodeCount: number, own: boolean, parts: LiveView[] }} Site */

/** @param {Site} site */
function isCutOff({ parts }) {
  return parts.length > 0 && parts.every(({ view }) => view.status === "stale" && view.reason === "owner_unreachable");
}

/** @param {Site} site */
function describeLink(site) {
  const [youngest] = site.parts
    .map(({ view }) => view)
    .sort((first, second) => (first.age_ms ?? Infinity) - (second.age_ms ?? Infinity));
  if (!youngest) return "no meters";
  return isCutOff(site) ? `■ CUT OFF ${formatAge(youngest)}` : `● ${site.own ? "this site" : "link up"}`;
}

/** @param {Site} site */
export function createSiteCard(site) {
  const getStatus = () => (isCutOff(site) ? "stale" : "fresh");
  const countMeters = () => site.parts.reduce((sum, { view }) => sum + (view.value?.meter_count ?? 0), 0);
  return addStatus(
    getStatus,
    createWidget(
      "div",
      "card",
      createWidget(
        "div",
        "line",
        createWidget("strong", "", site.name),
        addStatus(
          getStatus,
          createText("span", "badge", () => describeLink(site)),
        ),
      ),
      createText(
        "div",
        "muted",
        () => `${site.nodeCount} node${site.nodeCount === 1 ? "" : "s"} · ${formatCount(countMeters())} meters`,
      ),
    ),
  );
}

/** Returns one message for the cause of all stale views; empty if there is none. @param {boolean} connected @param {Site[]} sites */
export function describeAlarm(connected, sites) {
  if (!connected) return "The server does not answer. Every value below is the last one received.";
  const cutSites = sites.filter(isCutOff).map((site) => site.name);
  if (cutSites.length)
    return `Cut off from ${cutSites.join(" and ")}. Views that depend on ${cutSites.length > 1 ? "them" : "it"} are stale; the other sites' parts of each region stay live.`;
  const lateSites = sites
    .filter(({ parts }) => parts.some(({ view }) => view.status === "stale"))
    .map((site) => site.name);
  return lateSites.length ? `Some views of ${lateSites.join(" and ")} are stale. Open one to see why.` : "";
}
