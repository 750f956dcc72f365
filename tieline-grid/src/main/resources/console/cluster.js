// What the console knows about the cluster's nodes and pinned views. It follows topology changes.
/** @typedef {{ site: string, awaited_sites: string[], command: string }} ConfirmationWait */

import { splitViewName } from "./format.js";
import { Resource } from "./resource.js";
import { requestJson } from "./session.js";

const POLL_INTERVAL_MS = 5000;

/** @param {string} type */
async function listViews(type) {
  /** @type {{ view: string, local_views?: string[] }[]} */
  const views = [];
  for (let cursor = ""; cursor !== null;) {
    const page = await requestJson(`/v1/views/${type}?limit=1000&cursor=${encodeURIComponent(cursor)}`);
    views.push(...page.views);
    cursor = page.next_cursor;
  }
  return views;
}

/** @param {string} path */
async function loadCluster(path) {
  /** @type {{ role: string, node: { name: string, site: string }, nodes: { site: string }[], sites: string[], types: { name: string }[], confirmation_waits: ConfirmationWait[] }} */
  const description = await requestJson(path);
  // A node that waits for a confirmation lists no views.
  const types = description.confirmation_waits.some(({ site }) => site === description.node.site)
    ? []
    : description.types;
  const [regions, globalRegions, substations] = await Promise.all(
    ["region", "region_global", "substation"].map((type) =>
      types.some(({ name }) => name === type) ? listViews(type) : [],
    ),
  );
  /** Returns this site's view of all of `region`, or `region` itself if the topology has none. @param {string} region */
  const findGlobalView = (region) =>
    globalRegions.find(({ view }) => view === `region_global/${splitViewName(region).id}@${description.node.site}`)
      ?.view ?? region;
  return {
    ...description,
    regions: regions.map(({ view, local_views }) => ({
      view,
      globalView: findGlobalView(view),
      localViews: local_views ?? [],
    })),
    substations: substations.map(({ view }) => view),
  };
}

export const cluster = new Resource("/v1/cluster", POLL_INTERVAL_MS, loadCluster);

export function listRegions() {
  return cluster.reply?.regions ?? [];
}

/** Returns the `region_local` views of one site. @param {string} site */
export function listLocalViews(site) {
  return listRegions().flatMap(({ view, localViews }) =>
    localViews.filter((local) => local === `region_local/${splitViewName(view).id}@${site}`),
  );
}
