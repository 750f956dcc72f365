// The console in Chromium against a scripted node, whose replies each test sets.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { basename, extname, join } from "node:path";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { WebSocketServer } from "ws";
import { launchBrowser } from "./browser.js";
import { directory, root } from "./local-cluster.js";

const OUTAGES = '[aria-label="Outages"]';
const CONTENT_TYPES = { ".html": "text/html", ".js": "text/javascript", ".css": "text/css" };

let browser;
let server;
/** The scripted node's state. */
let node;

function listMatches(name, { searchParams }) {
  const matches = (node.matchesByQuery[name] ?? []).filter(({ view }) =>
    view.slice(view.indexOf("/") + 1).includes(searchParams.get("search") ?? ""),
  );
  const start = Number(searchParams.get("cursor"));
  const end = start + Number(searchParams.get("limit"));
  return {
    matches: matches.slice(start, end),
    total_count: matches.length,
    next_cursor: end < matches.length ? String(end) : null,
    unreachable_sites: node.unreachableSites,
  };
}

function createReply(url) {
  if (url.pathname.startsWith("/v1/queries/")) return listMatches(basename(url.pathname), url);
  const replies = {
    "/v1/cluster": {
      node: { name: "a-1", site: "a" },
      nodes: [{ site: "a" }, { site: "b" }],
      sites: ["a", "b"],
      types: ["meter", "transformer", "region"].map((name) => ({ name })),
    },
    "/v1/views/region": {
      views: [{ view: "region/R1", local_views: ["region_local/R1@a", "region_local/R1@b"] }],
      next_cursor: null,
    },
  };
  const parents = /^\/v1\/views\/meter\/./.test(decodeURIComponent(url.pathname)) ? ["transformer/T1"] : [];
  return (
    replies[url.pathname] ?? { parents, sites: node.sites, rules: [], decisions: [], feeds: [], unreachable_sites: [] }
  );
}

function handleRequest(request, response) {
  const url = new URL(request.url, "http://127.0.0.1");
  if (!url.pathname.startsWith("/v1/")) {
    const name = basename(url.pathname) || "index.html";
    response.setHeader("Content-Type", CONTENT_TYPES[extname(name)]);
    response.end(readFileSync(join(root, "tieline-grid/src/main/resources/console", name)));
  } else if (!node.paused) {
    response.end(JSON.stringify(createReply(url)));
  }
}

/** Answers each credit with every subscribed row and a proof. */
function serveLinks(socket) {
  const viewsById = new Map();
  let version = 0;
  const listRowMessages = ([id, view]) => {
    const value = node.valuesByView[view];
    if (!value) return value === null ? [{ type: "gone", id }] : [];
    return [
      { type: "link", id, group: "g" },
      { type: "row", id, version: ++version, value },
    ];
  };
  const timer = setInterval(() => node.paused || socket.send('[{"type": "credit_request", "id": 1}]'), 100);
  socket.on("close", () => clearInterval(timer));
  socket.on("message", (text) => {
    for (const { type, id, view, token_ms } of JSON.parse(text)) {
      if (type === "subscribe") viewsById.set(id, view);
      if (type === "credit") {
        const proof = { type: "proof", group: "g", time_ms: token_ms, reason: "owner_unreachable" };
        socket.send(JSON.stringify([...[...viewsById].flatMap(listRowMessages), proof]));
      }
    }
  });
}

function setOutages(...numbers) {
  node.matchesByQuery.outages = numbers.map((number) => ({ view: `transformer/T${number}`, site: "a", value: {} }));
}

before(async () => {
  server = createServer(handleRequest).listen(0, "127.0.0.1");
  new WebSocketServer({ server }).on("connection", serveLinks);
  await once(server, "listening");
  browser = await launchBrowser("chromium");
});

beforeEach(async () => {
  node = {
    matchesByQuery: {},
    valuesByView: { "region_local/R1@a": { meter_count: 10 } },
    unreachableSites: [],
    sites: [],
  };
  await browser.page.goto("about:blank");
  server.closeAllConnections();
  await browser.page.goto(`http://127.0.0.1:${server.address().port}`);
});

afterEach(() => browser.checkErrors());

after(async () => {
  await browser.page.browser().close();
  server.close().closeAllConnections();
  rmSync(directory, { recursive: true });
});

test("a list that has shrunk returns to its first page", async () => {
  setOutages(1, 2, 3, 4, 5, 6);
  await browser.waitForText(OUTAGES, /^Outages 6/);
  await browser.page.click(`${OUTAGES} button:last-child`);
  await browser.waitForText(`${OUTAGES} tbody a`, /^transformer\/T6$/);
  setOutages(7);
  await browser.waitForText(`${OUTAGES} tbody a`, /^transformer\/T7$/);
});

test("a new outage appears under a pointer that keeps moving", async () => {
  setOutages(1, 2);
  await browser.waitForText(`${OUTAGES} tbody a`, /T2/);
  await browser.page.$eval(`${OUTAGES} tbody`, (body) => {
    body.dispatchEvent(new PointerEvent("pointermove"));
    setInterval(() => body.dispatchEvent(new PointerEvent("pointermove")), 100);
  });
  setOutages(1, 2, 3);
  await browser.waitForText(`${OUTAGES} tbody a`, /T3/);
});

test("a transformer's load is that of its live power", async () => {
  node.matchesByQuery.transformers = [{ view: "transformer/T1", value: { rating_va: 100_000, load_percent: 10 } }];
  node.valuesByView["transformer/T1"] = { power_w: -149_500 };
  await browser.openPage("search=T1");
  const text = await browser.waitForText('[aria-label="Transformers"] tbody tr', /-149.50 kW 100.00 kVA/);
  assert.match(text, / 150%$/);
});

test("a site without a copy has an unknown number of meters", async () => {
  await browser.waitForText(".sites .card:first-child", /10 meters/);
  assert.match(await browser.waitForText(".sites .card:last-child", /CUT OFF/), /meter count unknown/);
});

test("a site that replies without an owner is not cut off", async () => {
  node.sites = [{ name: "a", round_trip_ms: { b: 3 } }];
  await browser.waitForText("[role=alert]", /^No owner answers in b/);
  await browser.waitForText(".sites .card:last-child", /UNAVAILABLE/);
});

test("a paused node cuts off no site, and its lists are stale and still incomplete", async () => {
  node.unreachableSites = ["b"];
  await browser.waitForText(OUTAGES, /INCOMPLETE/);
  await browser.waitForText(".sites .card:first-child", /this site/);
  node.paused = true;
  await browser.waitForText("[role=alert]", /^The server does not answer/);
  assert.doesNotMatch((await browser.listTexts(".sites")).join(), /CUT OFF/);
  assert.match((await browser.listTexts(OUTAGES)).join(), /STALE.*INCOMPLETE/);
  await browser.waitForText(".banner", /The state of the rules is unknown/);
});

test("an unknown meter is headed as such", async () => {
  node.valuesByView["meter/M9"] = null;
  await browser.openPage("view=meter/M9");
  await browser.waitForText("article", /not found/);
  assert.deepEqual(await browser.listTexts("h1"), ["meter/M9 does not exist"]);
});

test("search finds an id that starts like another type's address", async () => {
  node.matchesByQuery.meters = [{ view: "meter/region/5", value: {} }];
  await browser.openPage("search=region/5");
  await browser.waitForText('[aria-label="Meters"] tbody a', /^meter\/region\/5$/);
});

test("the page of a meter with the id '.' links to its transformer", async () => {
  node.valuesByView["meter/."] = { power_w: 1 };
  await browser.openPage("view=meter/.");
  await browser.waitForText("article", /1 W/);
  await browser.waitForText("nav a", /^transformer\/T1$/);
});
