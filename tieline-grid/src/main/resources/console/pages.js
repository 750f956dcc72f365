// The pages, by the fragment of their URL.

import { cluster, listRegions } from "./cluster.js";
import { createFeedPanel } from "./feeds.js";
import { formatCount, formatWords, splitViewName } from "./format.js";
import { readView } from "./live-view.js";
import { createQueryPanel, METERS, MISSING_METERS, PROBLEM_QUERIES, TRANSFORMERS } from "./queries.js";
import { Resource } from "./resource.js";
import { createDecisionPanel, createRuleBanner, createRulePanels } from "./rules.js";
import { createSiteCards } from "./sites.js";
import { createPagedTable, createPanel } from "./tables.js";
import { createCard, createFieldList, createLiveColumns } from "./views.js";
import { addAction, createLink, createList, createText, createWidget } from "./widgets.js";

const PROBLEM_PAGE_SIZE = 5;
const VIEW_PAGE_SIZE = 25;
const METER_PAGE_SIZE = 100;
const AREA_SORT_FIELDS = ["overloaded_transformer_count", "dark_meter_count", "unreachable_meter_count"];

/** @param {string} resource @param {string} name */
function createPath(resource, name) {
  const { type, id } = splitViewName(name);
  // The browser removes the path segments "." and "..".
  const separator = /^\.\.?$/.test(id) ? "%2F" : "/";
  return `/v1/${resource}/${encodeURIComponent(type)}${separator}${encodeURIComponent(id)}`;
}

/** @param {{ view?: string }} filter */
function createProblemPanels(filter) {
  const panels = PROBLEM_QUERIES.map((query) => createQueryPanel(query, filter, PROBLEM_PAGE_SIZE));
  return createWidget("div", "columns", ...panels);
}

/** Lists views with overloads first, then those with dark meters. @param {string} title @param {Resource<any>} resource @param {() => string[]} listNames */
function createAreaPanel(title, resource, listNames) {
  const listViews = () =>
    listNames()
      .map(readView)
      .sort((first, second) =>
        AREA_SORT_FIELDS.reduce(
          (order, field) => order || (second.value?.[field] ?? 0) - (first.value?.[field] ?? 0),
          0,
        ),
      );
  const columns = createLiveColumns("power_w", "meter_count", ...AREA_SORT_FIELDS);
  const count = createText("span", "muted", () => formatCount(resource.reply && listNames().length));
  return createPanel(
    title,
    resource,
    count,
    createPagedTable(columns, listViews, (item) => item.view, VIEW_PAGE_SIZE),
  );
}

function createOverview() {
  return [
    createProblemPanels({}),
    createList(
      "div",
      "cards",
      listRegions,
      (region) => region.globalView,
      (getRegion) => createCard(getRegion().globalView),
    ),
    createSiteCards(),
    ...createRulePanels(),
    createWidget("div", "columns", createDecisionPanel(), createFeedPanel()),
  ];
}

/** @param {string} name */
function createParentLinks(name) {
  /** @type {Resource<{ parents: string[] | null }>} */
  const read = new Resource(createPath("views", name));
  const listParents = () =>
    (read.reply?.parents ?? []).filter((parent) => splitViewName(parent).type !== "region_global");
  return addAction(() => read.refresh(), createList("nav", "parents", listParents, String, createLink));
}

/** @param {string} view */
function createContentPanels(view) {
  const { type } = splitViewName(view);
  if (type === "meter") return [createQueryPanel(MISSING_METERS, { view }, 1)];
  const panels = [createProblemPanels({ view }), createQueryPanel(TRANSFORMERS, { view }, VIEW_PAGE_SIZE)];
  if (type === "transformer") panels.push(createQueryPanel(METERS, { view }, METER_PAGE_SIZE));
  if (type === "region_local") {
    /** @type {Resource<{ inputs: string[] }>} */
    const inputs = new Resource(`${createPath("inputs", view)}?limit=10000`);
    const listSubstations = () =>
      inputs.reply?.inputs.filter((input) => splitViewName(input).type === "substation") ?? [];
    panels.splice(1, 0, createAreaPanel("Substations wholly in this site", inputs, listSubstations));
  }
  return panels;
}

/** @param {string} name */
function createDetail(name) {
  const describeView = () => {
    const { status, reason, degraded_reason } = readView(name);
    if (reason === "not_found") return `${name} does not exist`;
    const cause = reason ?? degraded_reason;
    return cause ? `${name} is ${status}: ${formatWords(cause)}` : name;
  };
  return [
    createText("h1", "", describeView),
    createParentLinks(name),
    createCard(name),
    ...createContentPanels(name),
    ...createRulePanels(name),
    createFieldList(name),
  ];
}

/** Matches any part of an id, ignoring case. `text` may start with a type and a slash. @param {string} text */
function createSearch(text) {
  const address = splitViewName(text.toLowerCase());

  /** For another type than its own, `text` as a whole may be part of an id. @param {string} type */
  const getSearch = (type) => (type === address.type ? splitViewName(text).id : text);
  const listAreas = () =>
    listRegions()
      .flatMap((region) => [...new Set([region.view, region.globalView]), ...region.localViews])
      .concat(cluster.reply?.substations ?? [])
      .filter((name) => {
        const { type, id } = splitViewName(name);
        return id.toUpperCase().includes(getSearch(type).toUpperCase());
      });
  return [
    createWidget("h1", "", `Search: ${text}`),
    createAreaPanel("Regions and substations", cluster, listAreas),
    createQueryPanel(TRANSFORMERS, { search: getSearch("transformer") }, VIEW_PAGE_SIZE),
    createQueryPanel(METERS, { search: getSearch("meter") }, VIEW_PAGE_SIZE),
  ];
}

/** @param {URLSearchParams} parameters */
function createSections(parameters) {
  const [view, search] = [parameters.get("view"), parameters.get("search")];
  if (view) return createDetail(view);
  if (search) return createSearch(search);
  return parameters.has("substations")
    ? [createAreaPanel("Substations", cluster, () => cluster.reply?.substations ?? [])]
    : createOverview();
}

/** @param {string} fragment */
export function createPage(fragment) {
  return createWidget("div", "page", createRuleBanner(), ...createSections(new URLSearchParams(fragment)));
}
