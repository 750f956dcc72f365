// Loads the cluster's pinned views, routes between pages and redraws. Ages run in the browser, so they need no message.
/** @import { Widget } from "./widgets.js" */

import { splitViewName } from "./format.js";
import { LiveView } from "./live-view.js";
import { createSiteCard, describeAlarm, pollSiteLinks } from "./sites.js";
import { createCard, createFieldTable, createTable, createText, createWidget, setText } from "./widgets.js";

const REDRAW_INTERVAL_MS = 200;
const ALARM_GRACE_MS = 2000;
const TOPOLOGY_INTERVAL_MS = 10_000;
const MAX_INPUT_COUNT = 1000;

// The path is not a literal, so the type checker uses the client's source and not its compiled copy.
/** @type {typeof import("tieline")} */
const { Client } = await import(new URL("tieline.js", import.meta.url).href);
const client = new Client(location.origin, {
  token: sessionStorage.getItem("token") ?? undefined,
  intervalMs: REDRAW_INTERVAL_MS,
});

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} id @param {string} field @param {(text: string) => void} listener */
function addSubmitListener(id, field, listener) {
  const form = /** @type {HTMLFormElement} */ (getElement(id));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    listener(String(new FormData(form).get(field)).trim());
  });
}

/** Repeats a request until the node answers it. @param {string} path @returns {Promise<any>} */
async function loadJson(path) {
  for (;;) {
    try {
      return await client.request(path);
    } catch (error) {
      const { cause, message } = /** @type {Error} */ (error);
      getElement("sign-in").hidden = cause !== 401 && cause !== 403;
      setText(getElement("page"), message);
      await new Promise((resolve) => setTimeout(resolve, 1000));
    }
  }
}

/** @param {string} type */
async function listViews(type, load = loadJson) {
  /** @type {{ view: string, local_views?: string[] }[]} */
  const views = [];
  for (let cursor = ""; cursor !== null;) {
    const page = await load(`/v1/views/${type}?limit=1000&cursor=${encodeURIComponent(cursor)}`);
    views.push(...page.views);
    cursor = page.next_cursor;
  }
  return views;
}

/** @param {{ view: string, local_views?: string[] }[]} views */
function collectNames(views) {
  return new Set(views.flatMap(({ view, local_views }) => [view, ...(local_views ?? [])]));
}

/** The page is built for one set of pinned views, and a topology change can replace it. */
async function reloadAfterTopologyChange() {
  const lists = await Promise.all(
    ["region", "substation"].map((type) => listViews(type, (path) => client.request(path))),
  ).catch(() => null);
  const names = lists && collectNames(lists.flat());
  if (names && (names.size !== pinnedNames.size || [...names].some((name) => !pinnedNames.has(name))))
    location.reload();
}

/** @param {string} resource @param {string} name */
function createPath(resource, name) {
  const { type, id } = splitViewName(name);
  return `/v1/${resource}/${encodeURIComponent(type)}/${encodeURIComponent(id)}`;
}

addSubmitListener("sign-in", "token", (token) => {
  sessionStorage.setItem("token", token);
  location.reload();
});
addSubmitListener("search", "query", (query) => {
  location.hash = query ? `search=${encodeURIComponent(query)}` : "";
});

const [regions, substations] = await Promise.all([listViews("region"), listViews("substation")]);
/** @type {{ node: { name: string, site: string }, nodes: { site: string }[], sites: string[], types: { name: string, fields: string[] }[] }} */
const cluster = await loadJson("/v1/cluster");
const partNames = new Map(regions.map((region) => [region.view, region.local_views ?? []]));
const pinnedNames = collectNames([...regions, ...substations]);
const liveViews = new Map([...pinnedNames].map((name) => [name, new LiveView(client, name)]));

/** @param {string} name */
function openView(name) {
  const live = liveViews.get(name) ?? new LiveView(client, name);
  liveViews.set(name, live);
  return live;
}

/** @param {string} name */
function createViewCard(name) {
  return createCard(openView(name), (partNames.get(name) ?? []).map(openView));
}

function createOverview() {
  return createWidget(
    "div",
    "",
    createWidget("h2", "", "Regions"),
    createWidget("div", "cards", ...[...partNames.keys()].map(createViewCard)),
    createWidget("h2", "", `Worst of ${substations.length} substations: outages first, then overloads`),
    createTable(substations.map(({ view }) => openView(view))),
  );
}

/** A widget that shows what `load` returns, unless the page has changed by then. @param {() => Promise<() => Widget>} load @returns {Widget} */
function createDeferred(load) {
  let content = createWidget("p", "muted", "Loading…");
  const { element } = createWidget("div", "", content);
  load()
    .catch((error) => () => createWidget("p", "muted", error.message))
    .then((create) => {
      if (element.isConnected) {
        content = create();
        element.replaceChildren(content.element);
      }
    });
  return { element, refresh: () => content.refresh() };
}

/** @param {string} name */
function createDetail(name) {
  const live = openView(name);
  const { type } = splitViewName(name);
  const fields = cluster.types.find((schema) => schema.name === type)?.fields ?? [];
  const inputs = createDeferred(async () => {
    /** @type {{ inputs: string[], input_count: number }} */
    const reply =
      partNames.has(name) || type === "meter"
        ? { inputs: [], input_count: 0 }
        : await client.request(`${createPath("inputs", name)}?limit=${MAX_INPUT_COUNT}`);
    const scope = reply.input_count > reply.inputs.length ? `the first ${reply.inputs.length} of ` : "";
    return () =>
      reply.inputs.length
        ? createWidget(
            "div",
            "",
            createWidget("h2", "", `Worst of ${scope}${reply.input_count} inputs`),
            createTable(reply.inputs.map(openView)),
          )
        : createWidget("div", "");
  });
  return createWidget(
    "div",
    "",
    createText("h2", "", () =>
      live.view.reason ? `${name} is stale: ${live.view.reason.replaceAll("_", " ")}` : name,
    ),
    createViewCard(name),
    inputs,
    createWidget("h2", "", "Fields"),
    createFieldTable(live, fields),
  );
}

/** Matches part of a region's or substation's id, and the whole id of a transformer or meter. @param {string} query */
function createSearch(query) {
  const results = createDeferred(async () => {
    const names = [...pinnedNames]
      .filter((name) => splitViewName(name).id.toLowerCase().includes(query.toLowerCase()))
      .slice(0, 24);
    const candidates = [`transformer/${query}`, `meter/${query}`];
    const reads = await Promise.allSettled(candidates.map((name) => client.request(createPath("views", name))));
    names.unshift(...candidates.filter((_, index) => reads[index].status === "fulfilled"));
    const incomplete = reads.some((read) => read.status === "rejected" && read.reason.cause !== 404);
    const note = incomplete
      ? "Transformers and meters of a site that is cut off may be missing."
      : names.length
        ? ""
        : "Nothing matches. Transformers and meters need their whole id.";
    return () =>
      createWidget(
        "div",
        "",
        createWidget("div", "cards", ...names.map(createViewCard)),
        createWidget("p", "muted", note),
      );
  });
  return createWidget("div", "", createWidget("h2", "", `Search: ${query}`), results);
}

function showPage() {
  for (const [name, live] of liveViews) {
    if (!pinnedNames.has(name)) {
      live.subscription.close();
      liveViews.delete(name);
    }
  }
  const parameters = new URLSearchParams(location.hash.slice(1));
  const [view, query] = [parameters.get("view"), parameters.get("search")];
  const widget = view ? createDetail(view) : query ? createSearch(query) : createOverview();
  getElement("page").replaceChildren(widget.element);
  return widget;
}

/** @type {import("./sites.js").Site[]} */
const sites = cluster.sites.map((name) => ({
  name,
  own: name === cluster.node.site,
  nodeCount: cluster.nodes.filter((node) => node.site === name).length,
  parts: [...partNames]
    .flatMap(([region, parts]) => parts.filter((part) => part === `region_local/${splitViewName(region).id}@${name}`))
    .map(openView),
}));
const siteCards = sites.map((site) => createSiteCard(site, sites));
const startTimeMs = performance.now();
let page = showPage();

function redraw() {
  for (const live of liveViews.values()) live.refresh();
  if (!client.isConnected()) for (const site of sites) site.roundTripsMs = null;
  for (const widget of [page, ...siteCards]) widget.refresh();
  const alarm = performance.now() - startTimeMs < ALARM_GRACE_MS ? "" : describeAlarm(client.isConnected(), sites);
  setText(getElement("alarm"), alarm);
  getElement("alarm").hidden = !alarm;
}

setText(getElement("node"), `as seen from ${cluster.node.name}`);
getElement("sites").append(...siteCards.map((card) => card.element));
addEventListener("hashchange", () => {
  page = showPage();
  redraw();
});
// Browsers slow the timers of a hidden tab, so its picture may be old when it is shown again.
document.addEventListener("visibilitychange", redraw);
setInterval(redraw, REDRAW_INTERVAL_MS);
setInterval(reloadAfterTopologyChange, TOPOLOGY_INTERVAL_MS);
await pollSiteLinks(client, sites);
