// The pages, by the fragment of their URL.

import { cluster, listRegions } from "./cluster.js";
import { createFeedPanel } from "./feeds.js";
import { formatCount, formatWords, splitViewName } from "./format.js";
import { readView } from "./live-view.js";
import { createQueryPanel, GROUPED_OUTAGES, METERS, MISSING_METERS, PROBLEM_QUERIES, TRANSFORMERS } from "./queries.js";
import { createPath, Resource } from "./resource.js";
import { createDecisionPanel, createRuleBanner, createRulePanels } from "./rules.js";
import { createSiteCards } from "./sites.js";
import { loadSubstations } from "./substations.js";
import { createPagedTable, createPanel, PAGE_SIZE } from "./tables.js";
import { createTimelinePanel } from "./timeline.js";
import { createTrendPanel } from "./trend.js";
import { createCard, createFieldList, createLiveColumns } from "./views.js";
import { addAction, createLink, createList, createText, createWidget, getElement } from "./widgets.js";

const SUBSTATION_INTERVAL_MS = 30_000;
const AREA_SORT_FIELDS = ["overloaded_transformer_count", "dark_meter_count", "unreachable_meter_count"];

/** @param {{ view?: string }} filter */
function createProblemPanels(filter) {
  const spansSubstations = !/^(substation|transformer)\//.test(filter.view ?? "");
  const panels = PROBLEM_QUERIES.with(0, spansSubstations ? GROUPED_OUTAGES : PROBLEM_QUERIES[0]).map((query) =>
    createQueryPanel(query, filter, PAGE_SIZE),
  );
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
    createPagedTable(columns, listViews, (item) => item.view, PAGE_SIZE),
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
    createTrendPanel(() => listRegions().map((region) => region.globalView)),
    createTimelinePanel(""),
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
  if (type === "meter") return [createQueryPanel(MISSING_METERS, { view }, 1), createTimelinePanel(view)];
  const panels = [createProblemPanels({ view }), createQueryPanel(TRANSFORMERS, { view }, PAGE_SIZE)];
  if (type === "transformer") panels.push(createQueryPanel(METERS, { view }, PAGE_SIZE));
  if (type.startsWith("region")) {
    const resource = new Resource(view, SUBSTATION_INTERVAL_MS, loadSubstations);
    panels.splice(
      1,
      0,
      createAreaPanel("Substations", resource, () => resource.reply?.substations ?? []),
    );
  }
  panels.splice(1, 0, createTimelinePanel(view));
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
    createTrendPanel(() => [name]),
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
    createQueryPanel(TRANSFORMERS, { search: getSearch("transformer") }, PAGE_SIZE),
    createQueryPanel(METERS, { search: getSearch("meter") }, PAGE_SIZE),
    createTrendPanel(listAreas),
  ];
}

/** @param {URLSearchParams} parameters */
function createSections(parameters) {
  const [view, search] = [parameters.get("view"), parameters.get("search")];
  if (view) return createDetail(view);
  if (search) return createSearch(search);
  const listSubstations = () => cluster.reply?.substations ?? [];
  return parameters.has("substations")
    ? [createAreaPanel("Substations", cluster, listSubstations), createTrendPanel(listSubstations)]
    : createOverview();
}

/** @param {string} fragment */
export function createPage(fragment) {
  const parameters = new URLSearchParams(fragment);
  /** @type {HTMLInputElement} */ (getElement("query")).value = parameters.get("search") ?? "";
  const search = parameters.get("search") && `Search: ${parameters.get("search")}`;
  document.title = `${parameters.get("view") || search || (parameters.has("substations") ? "Substations" : "Overview")} · Tieline`;
  return createWidget("div", "page", createRuleBanner(), ...createSections(parameters));
}
