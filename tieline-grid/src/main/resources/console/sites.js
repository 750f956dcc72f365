// A site's region_local views depend on that site alone, so their proofs show whether it serves this node.

import { cluster, listLocalViews } from "./cluster.js";
import { formatAge, formatCount } from "./format.js";
import { readView } from "./live-view.js";
import { Resource } from "./resource.js";
import { client } from "./session.js";
import { addStatus, createBadge, createList, createText, createWidget } from "./widgets.js";

const POLL_INTERVAL_MS = 1000;

/** A round trip in a reply can have been measured this long before the request. */
const MAX_ROUND_TRIP_AGE_MS = 2000;

/** @type {Resource<{ sites: { name: string, round_trip_ms: Record<string, number | null> | null }[] }>} */
export const siteLinks = new Resource("/v1/sites", POLL_INTERVAL_MS);

function listSites() {
  return cluster.reply?.sites ?? [];
}

/** Returns null if `site` gets no reply from `otherSite`, and undefined if that is unknown. @param {string} site @param {string} otherSite */
function getRoundTripMs(site, otherSite) {
  if (siteLinks.isStale() || !client.isConnected()) return undefined;
  return siteLinks.reply?.sites.find(({ name }) => name === site)?.round_trip_ms?.[otherSite];
}

/** @param {string} site */
function readLocalViews(site) {
  return listLocalViews(site).map(readView);
}

/** @param {string} site */
function isUnavailable(site) {
  const views = readLocalViews(site);
  return views.length > 0 && views.every((view) => view.reason === "owner_unreachable");
}

/** A site that replies is not cut off, even if it has no quorum. @param {string} site */
function isCutOff(site) {
  const ownSite = cluster.reply?.node.site ?? "";
  return isUnavailable(site) && site !== ownSite && typeof getRoundTripMs(ownSite, site) !== "number";
}

/** Returns whether the site has replied since its views' last proofs, which excludes a network partition. @param {string} site */
function lacksOwner(site) {
  const ageMs = Math.min(...readLocalViews(site).map((view) => view.age_ms ?? Infinity));
  return isUnavailable(site) && ageMs > siteLinks.getAgeMs() + MAX_ROUND_TRIP_AGE_MS;
}

/** @param {string} site */
function describeLink(site) {
  const [youngest] = readLocalViews(site).sort(
    (first, second) => (first.age_ms ?? Infinity) - (second.age_ms ?? Infinity),
  );
  if (!youngest) return "no meters";
  if (!client.isConnected()) return "unknown";
  if (isCutOff(site)) return `■ CUT OFF ${formatAge(youngest)}`;
  if (isUnavailable(site)) return `■ UNAVAILABLE ${formatAge(youngest)}`;
  return site === cluster.reply?.node.site ? "● this site" : "● link up";
}

/** The link from `site` to another site, as `site` measured it. @param {string} site @param {string} otherSite */
function createLinkLine(site, otherSite) {
  const getStatus = () => {
    const roundTripMs = getRoundTripMs(site, otherSite);
    return roundTripMs === undefined ? "unknown" : roundTripMs === null ? "stale" : "fresh";
  };
  const describeStatus = () =>
    ({ unknown: "unknown", stale: "■ NO REPLY", fresh: `● ${getRoundTripMs(site, otherSite)} ms` })[getStatus()];
  const line = createWidget("div", "line", `to ${otherSite}`, createBadge(getStatus, describeStatus));
  line.element.setAttribute("data-link", `${site}:${otherSite}`);
  return line;
}

/** @param {string} site */
function describeSize(site) {
  const nodeCount = cluster.reply?.nodes.filter((node) => node.site === site).length;
  const meterCount = readLocalViews(site).reduce((sum, view) => sum + (view.value?.meter_count ?? NaN), 0);
  const meters = Number.isNaN(meterCount) ? "meter count unknown" : `${formatCount(meterCount)} meters`;
  return `${nodeCount} node${nodeCount === 1 ? "" : "s"} · ${meters}`;
}

/** @param {string} site */
function createSiteCard(site) {
  const getStatus = () => (!client.isConnected() ? "unknown" : isUnavailable(site) ? "stale" : "fresh");
  const listOtherSites = () => listSites().filter((otherSite) => otherSite !== site);
  return addStatus(
    getStatus,
    createWidget(
      "div",
      "card",
      createWidget(
        "div",
        "line",
        createWidget("strong", "", site),
        createBadge(getStatus, () => describeLink(site)),
      ),
      createText("div", "muted", () => describeSize(site)),
      createList("div", "", listOtherSites, String, (getOtherSite) => createLinkLine(site, getOtherSite())),
    ),
  );
}

export function createSiteCards() {
  return createList("div", "sites", listSites, String, (getSite) => createSiteCard(getSite()));
}

/** Returns one message for the cause of all stale views; empty if there is none. */
export function describeAlarm() {
  const sites = listSites();
  const cutSites = sites.filter(isCutOff);
  const waits = (cluster.reply?.confirmation_waits ?? []).map(
    ({ site, awaited_sites, command }) =>
      `Every node of ${site} has restarted. It serves nothing ${awaited_sites.length ? `until it reaches ${awaited_sites.join(" and ")}` : "because it has no standby to confirm it"}. If it has not been taken over or moved, run '${command}'.`,
  );
  if (waits.length && !cluster.hasFailed()) return waits.join(" ");
  if (!client.isConnected()) return "The server does not answer. Every value below is the last one received.";
  if (cutSites.length)
    return `Cut off from ${cutSites.join(" and ")}. Views that depend on ${cutSites.length > 1 ? "them" : "it"} are stale; the other sites' parts of each region stay live.`;
  const unavailableSites = sites.filter(isUnavailable);
  if (!unavailableSites.every(lacksOwner))
    return `No current data from ${unavailableSites.join(" and ")}. The cause is not known yet.`;
  if (unavailableSites.length)
    return `No owner answers in ${unavailableSites.join(" and ")}. 'tieline cluster status' says why.`;
  const cutPairs = sites.flatMap((site, index) =>
    sites
      .slice(index + 1)
      .filter((otherSite) => getRoundTripMs(site, otherSite) === null || getRoundTripMs(otherSite, site) === null)
      .map((otherSite) => `${site} and ${otherSite}`),
  );
  if (cutPairs.length)
    return `No reply between ${cutPairs.join(", and between ")}. Views that need such a link take a detour through a third site, or turn stale without one.`;
  const lateSites = sites.filter((site) => readLocalViews(site).some((view) => view.status === "stale"));
  return lateSites.length ? `Some views of ${lateSites.join(" and ")} are stale. Open one to see why.` : "";
}
