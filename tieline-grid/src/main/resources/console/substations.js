// Finds the views below a region or a substation.

import { listRegions } from "./cluster.js";
import { splitViewName } from "./format.js";
import { createPath } from "./resource.js";
import { requestJson } from "./session.js";

/** @param {string} view */
function isSubstation(view) {
  return splitViewName(view).type === "substation";
}

/** @param {string} view @returns {Promise<string[]>} */
async function listInputs(view) {
  return (await requestJson(`${createPath("inputs", view)}?limit=10000`)).inputs;
}

/** A `region_local` view links the transformers of a substation that spans sites, and not that substation. @param {string} localView */
async function listLocalSubstations(localView) {
  const inputs = await listInputs(localView);
  const substations = inputs.filter(isSubstation);
  const transformers = new Set(inputs.filter((input) => !isSubstation(input)));
  for (const transformer of transformers) {
    /** @type {{ parents: string[] | null }} */
    const { parents } = await requestJson(createPath("views", transformer));
    if (parents === null) throw new Error(`the parents of ${transformer} are unknown`);
    for (const substation of parents.filter(isSubstation)) {
      substations.push(substation);
      for (const sibling of await listInputs(substation).catch(() => [])) transformers.delete(sibling);
    }
  }
  return substations;
}

/** Returns the `region_local` views that `view` consists of. @param {string} view a region or one of its parts */
function listLocalViews(view) {
  return listRegions().find((region) => [region.view, region.globalView].includes(view))?.localViews ?? [view];
}

/** @param {string} region a region or one of its parts */
export async function loadSubstations(region) {
  const localViews = listLocalViews(region);
  const outcomes = await Promise.allSettled(localViews.map(listLocalSubstations));
  return {
    substations: [...new Set(outcomes.flatMap((outcome) => (outcome.status === "fulfilled" ? outcome.value : [])))],
    unreachable_sites: localViews
      .filter((_, index) => outcomes[index].status === "rejected")
      .map((view) => view.slice(view.lastIndexOf("@") + 1)),
  };
}

/** @param {string} area a substation, a region or one of its parts */
export async function loadDescendants(area) {
  const { substations, unreachable_sites } = isSubstation(area)
    ? { substations: [], unreachable_sites: [] }
    : await loadSubstations(area);
  const views = new Set([...listLocalViews(area), ...substations]);
  const unreachableSites = new Set(unreachable_sites);
  let topologyChanging = false;
  for (let cursor = ""; cursor !== null;) {
    const page = await requestJson(
      `/v1/queries/transformers?${new URLSearchParams({ view: area, limit: "1000", cursor })}`,
    );
    for (const { view } of page.matches) views.add(view);
    for (const site of page.unreachable_sites) unreachableSites.add(site);
    topologyChanging ||= page.topology_changing;
    cursor = page.next_cursor;
  }
  return { views, unreachable_sites: [...unreachableSites], topology_changing: topologyChanging };
}
