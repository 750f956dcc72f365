// Finds the substations of a region.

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
    for (const substation of (parents ?? []).filter(isSubstation)) {
      substations.push(substation);
      for (const sibling of await listInputs(substation).catch(() => [])) transformers.delete(sibling);
    }
  }
  return substations;
}

/** @param {string[]} localViews a region's parts */
export async function loadSubstations(localViews) {
  const outcomes = await Promise.allSettled(localViews.map(listLocalSubstations));
  return {
    substations: [...new Set(outcomes.flatMap((outcome) => (outcome.status === "fulfilled" ? outcome.value : [])))],
    unreachable_sites: localViews
      .filter((_, index) => outcomes[index].status === "rejected")
      .map((view) => view.slice(view.lastIndexOf("@") + 1)),
  };
}
