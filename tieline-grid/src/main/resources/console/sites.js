// A site's region_local views depend on that site alone, so their proofs show the state of the link to it.
/** @import { LiveView } from "./live-view.js" */

import { formatAge, formatCount } from "./format.js";
import { addStatus, createText, createWidget } from "./widgets.js";

const POLL_INTERVAL_MS = 1000;

/** @typedef {{ name: string, nodeCount: number, own: boolean, parts: LiveView[], roundTripsMs?: Record<string, number | null> | null }} Site */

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

/** The link from `site` to another site, as `site` measured it. @param {Site} site @param {string} otherName */
function createLinkLine(site, otherName) {
  const getRoundTripMs = () => site.roundTripsMs?.[otherName];
  const getStatus = () => (getRoundTripMs() === undefined ? "unknown" : getRoundTripMs() === null ? "stale" : "fresh");
  const describe = () => ({ unknown: "unknown", stale: "■ NO REPLY", fresh: `● ${getRoundTripMs()} ms` })[getStatus()];
  const line = createWidget(
    "div",
    "line",
    `to ${otherName}`,
    addStatus(getStatus, createText("span", "badge", describe)),
  );
  line.element.setAttribute("data-link", `${site.name}:${otherName}`);
  return line;
}

/** @param {Site} site @param {Site[]} sites */
export function createSiteCard(site, sites) {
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
      ...sites.filter((other) => other !== site).map((other) => createLinkLine(site, other.name)),
    ),
  );
}

/** Keeps the sites' round trips current. @param {import("tieline").Client} client @param {Site[]} sites */
export async function pollSiteLinks(client, sites) {
  for (;;) {
    /** @type {{ sites: { name: string, round_trip_ms: Site["roundTripsMs"] }[] }} */
    const reply = await client.request("/v1/sites").catch(() => ({ sites: [] }));
    for (const site of sites) site.roundTripsMs = reply.sites.find(({ name }) => name === site.name)?.round_trip_ms;
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

/** Returns one message for the cause of all stale views; empty if there is none. @param {boolean} connected @param {Site[]} sites */
export function describeAlarm(connected, sites) {
  if (!connected) return "The server does not answer. Every value below is the last one received.";
  const cutSites = sites.filter(isCutOff).map((site) => site.name);
  if (cutSites.length)
    return `Cut off from ${cutSites.join(" and ")}. Views that depend on ${cutSites.length > 1 ? "them" : "it"} are stale; the other sites' parts of each region stay live.`;
  const cutPairs = sites.flatMap(({ name, roundTripsMs }, index) =>
    sites
      .slice(index + 1)
      .filter((other) => roundTripsMs?.[other.name] === null || other.roundTripsMs?.[name] === null)
      .map((other) => `${name} and ${other.name}`),
  );
  if (cutPairs.length)
    return `No reply between ${cutPairs.join(", and between ")}. Views that need such a link turn stale.`;
  const lateSites = sites
    .filter(({ parts }) => parts.some(({ view }) => view.status === "stale"))
    .map((site) => site.name);
  return lateSites.length ? `Some views of ${lateSites.join(" and ")} are stale. Open one to see why.` : "";
}
