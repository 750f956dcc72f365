// The console in Chromium against a scripted node, whose replies each test sets.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { basename, extname, join } from "node:path";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { WebSocketServer } from "ws";
import { DESKTOP_VIEWPORT, launchBrowser } from "./browser.js";
import { directory, root, waitUntil } from "./local-cluster.js";

const OUTAGES = '[aria-label="Outages"]';
const CONTENT_TYPES = { ".html": "text/html", ".js": "text/javascript", ".css": "text/css" };

let browser;
let server;
let webSockets;
/** The scripted node's state. */
let node;

function listMatches(name, { searchParams }) {
  const matches = (node.matchesByQuery[name.replace("grouped_", "")] ?? [])
    .filter(({ view }) => view.slice(view.indexOf("/") + 1).includes(searchParams.get("search") ?? ""))
    .filter(({ ancestors }) => ancestors?.includes(searchParams.get("view")) ?? true);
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
  if (url.pathname.startsWith("/v1/history/")) {
    node.historyUrls.push(url);
    return { step_ms: 10_000, samples: node.samples, unreachable_sites: node.unreachableSites };
  }
  if (url.pathname.startsWith("/v1/readings/")) {
    const [start, limit] = ["cursor", "limit"].map((name) => Number(url.searchParams.get(name)));
    const next_cursor = start + limit < node.readings.length ? String(start + limit) : null;
    return { readings: node.readings.slice(start, start + limit), next_cursor };
  }
  const replies = {
    "/v1/events": {
      events: node.events
        .slice(Number(url.searchParams.get("cursor")))
        .filter((event) => event.unix_ms >= Number(url.searchParams.get("from_unix_ms"))),
      next_cursor: String(node.events.length),
      has_more: false,
      unreachable_sites: node.unreachableSites,
    },
    "/v1/cluster": {
      role: node.role,
      now_unix_ms: Date.now(),
      node: { name: "a-1", site: "a" },
      nodes: [{ site: "a" }, { site: "b" }],
      sites: ["a", "b"],
      confirmation_waits: node.confirmationWaits,
      types: ["meter", "transformer", "region"].map((name) => ({ name })),
    },
    "/v1/rules": {
      rules: url.search ? node.wildcardStates : node.rules,
      removed_rules: node.removedRules,
      wildcard_rules: node.wildcardRules,
      inhibits: node.inhibits,
      next_cursor: url.search ? node.nextRuleCursor : null,
      unreachable_sites: node.unreachableRuleSites,
    },
    "/v1/views/region": {
      views: [{ view: "region/R1", local_views: ["region_local/R1@a", "region_local/R1@b"] }],
      next_cursor: null,
    },
  };
  const parents = /^\/v1\/views\/meter\/./.test(decodeURIComponent(url.pathname)) ? ["transformer/T1"] : [];
  return (
    replies[url.pathname] ?? {
      parents,
      inputs: node.inputsByView[decodeURIComponent(url.pathname).replace("/v1/inputs/", "")] ?? [],
      ...node.meterRead,
      sites: node.sites,
      decisions: node.decisions,
      feeds: [],
      unreachable_sites: [],
    }
  );
}

function handleRequest(request, response) {
  const url = new URL(request.url, "http://127.0.0.1");
  const status = node.selectStatus(url);
  if (status !== 200) {
    response.writeHead(status).end('{"detail": "scripted failure"}');
  } else if (url.pathname === "/healthz") {
    response.end("{}");
  } else if (!url.pathname.startsWith("/v1/")) {
    const name = basename(url.pathname) || "index.html";
    response.setHeader("Content-Type", CONTENT_TYPES[extname(name)]);
    const library = url.pathname.startsWith("/webjars/uplot/");
    const source = library ? "clients/typescript/node_modules/uplot/dist" : "tieline-grid/src/main/resources/console";
    response.end(readFileSync(join(root, source, name)));
  } else if (node.delayedReplies && url.pathname.startsWith("/v1/queries/grouped_outages")) {
    node.delayedReplies.push(() => response.end(JSON.stringify(createReply(url))));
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
      { type: "link", id, group: view.endsWith("@b") ? "b" : "a" },
      { type: "row", id, version: ++version, value },
    ];
  };
  const timer = setInterval(() => node.paused || socket.send('[{"type": "credit_request", "id": 1}]'), 100);
  socket.on("close", () => clearInterval(timer));
  socket.on("message", (text) => {
    for (const { type, id, view, token_ms } of JSON.parse(text)) {
      if (type === "subscribe") viewsById.set(id, view);
      if (type === "credit") {
        const proofs = ["a", "b"]
          .filter((group) => group !== node.unprovenGroup)
          .map((group) => ({ type: "proof", group, time_ms: token_ms, reason: "owner_unreachable" }));
        socket.send(JSON.stringify([...[...viewsById].flatMap(listRowMessages), ...proofs]));
      }
    }
  });
}

function setOutages(...numbers) {
  node.matchesByQuery.outages = numbers.map((number) => ({ view: `transformer/T${number}`, site: "a", value: {} }));
}

before(async () => {
  server = createServer(handleRequest).listen(0, "127.0.0.1");
  const verifyClient = () => node.selectStatus(new URL("http://127.0.0.1/v1/links")) === 200;
  webSockets = new WebSocketServer({ server, verifyClient }).on("connection", serveLinks);
  await once(server, "listening");
  browser = await launchBrowser("chromium");
});

beforeEach(async () => {
  node = {
    matchesByQuery: {},
    events: [],
    wildcardRules: [],
    wildcardStates: [],
    samples: [],
    historyUrls: [],
    valuesByView: { "region_local/R1@a": { meter_count: 10 } },
    unreachableSites: [],
    sites: [],
    confirmationWaits: [],
    rules: [],
    removedRules: [],
    unreachableRuleSites: [],
    inhibits: [],
    decisions: [],
    readings: [],
    inputsByView: {},
    selectStatus: () => 200,
  };
  await browser.page.setViewport(DESKTOP_VIEWPORT);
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
  setOutages(...Array.from({ length: 51 }, (_, index) => index + 1));
  await browser.waitForText(OUTAGES, /^Outages 51/);
  await browser.page.click(`${OUTAGES} button:last-child`);
  await browser.waitForText(`${OUTAGES} tbody a`, /^transformer\/T51$/);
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

const SHED_RULE = { name: "r1", view: "region/R1", field: "power_w", mode: "armed", state: "shed", phase: "idle" };

test("a known shed stays on the page while its site is unreachable", async () => {
  node.rules = [SHED_RULE];
  await browser.waitForText(".banner", /^■ Load is shed by: r1\./);
  Object.assign(node, { rules: [], unreachableRuleSites: ["b"] });
  await browser.waitForText(".banner", /^■ Load is shed by: r1 \(last known\)\./);
  await browser.waitForText('[aria-label="Rules"] tbody tr', /^r1 .*SHED.*UNREACHABLE/);
  node.unreachableRuleSites = [];
  await browser.waitForText(".banner", /^$/);
});

test("a wildcard rule's shed stays on the page while its site is unreachable, and a restored one does not", async () => {
  const wildcard = {
    ...SHED_RULE,
    view: "region_local/*",
    shed_above: 1,
    view_count: 2,
    shed_count: 2,
    pending_count: 0,
  };
  node.valuesByView["region_local/R1@b"] = { meter_count: 10 };
  node.wildcardRules = [wildcard];
  node.wildcardStates = ["a", "b"].map((site) => ({ ...SHED_RULE, view: `region_local/R1@${site}` }));
  await browser.waitForText('[aria-label="Rules"] tbody tr', /R1@a .*SHED.*\n.*R1@b .*SHED/);
  node.wildcardRules = [{ ...wildcard, view_count: 1, shed_count: 0 }];
  Object.assign(node, { wildcardStates: [], unreachableRuleSites: ["b"], unprovenGroup: "b" });
  await browser.waitForText(".banner", /^■ Load is shed by: r1 on 2 of 2 views \(last known\)\./);
  await browser.waitForText('[aria-label="Rules"] tbody tr', /^r1 region_local\/R1@b .*SHED.*UNREACHABLE.*$/);
  node.unreachableRuleSites = [];
  await browser.waitForText(".banner", /^$/);
  await browser.waitForText('[aria-label="Rules"] tbody tr', /^$/);
});

test("a disarmed or removed rule shows its shed until the load is restored", async () => {
  const rule = { ...SHED_RULE, phase: "blocked", reason: "disarmed", awaiting_restore: true };
  node.rules = [{ ...rule, mode: "shadow" }];
  node.removedRules = [{ ...rule, name: "r2", mode: "removed" }];
  await browser.waitForText(".banner", /^■ Load is shed by: r1, r2\. ▲ Awaiting restore: r1, r2\.$/);
});

test("only a command that reached no receiver is shown as not delivered", async () => {
  node.rules = ["not_confirmed", "not_delivered", "rejected"].map((delivery, index) => ({
    ...SHED_RULE,
    name: `r${index}`,
    undelivered_action: "shed",
    delivery,
  }));
  await browser.waitForText(".banner", /^■ SHED NOT CONFIRMED: r0\. ■ SHED NOT DELIVERED: r1\. ■ SHED REJECTED: r2\.$/);
});

test("an outage shows its extent and evidence, and an overload its held power", async () => {
  node.matchesByQuery.outages = [true, false].map((is_confirmed, index) => ({
    view: `transformer/T${index}`,
    site: "a",
    value: { dark_meter_count: 99, meter_count: 100, is_confirmed },
  }));
  node.matchesByQuery.overloads = [0, 15].map((held_power_w) => ({
    view: `transformer/T${held_power_w}`,
    value: { load_percent: 200, power_w: 20, rating_va: 10, held_power_w },
  }));
  await browser.waitForText(`${OUTAGES} tbody tr`, /✕ last gasp 99 of 100\n.*▲ unconfirmed 99 of 100$/);
  await browser.waitForText('[aria-label="Overloads"] tbody tr', /200% 20 W 10 VA 0 W\n.* 20 W \(held\) /);
});

test("a silent meter shows when its voltage was measured", async () => {
  const timestamp_ms = Date.UTC(2020, 5, 15);
  node.valuesByView["meter/M1"] = { timestamp_ms, power_w: 1, voltage_mv: 230_000, voltage_age_ms: 0 };
  await browser.openPage("view=meter/M1");
  await browser.waitForText(".fields .line", /Voltage measured at.*2020/);
});

test("the alarm names no cause before the site has replied since its last proof", async () => {
  node.sites = [{ name: "a", round_trip_ms: { b: 3 } }];
  node.valuesByView["region_local/R1@b"] = { meter_count: 10 };
  await browser.waitForText(".sites .card:last-child", /link up/);
  node.unprovenGroup = "b";
  assert.match(await browser.waitForText("[role=alert]", /./), /^No current data from b\. The cause is not known yet/);
  await browser.waitForText("[role=alert]", /^No owner answers in b/);
});

test("a site that waits for its confirmation shows the command that ends the wait", async () => {
  node.confirmationWaits = [{ site: "a", awaited_sites: ["b"], command: "tieline cluster confirm-site a" }];
  await browser.waitForText("[role=alert]", /^Every node of a .* reaches b\..*'tieline cluster confirm-site a'/);
  node.confirmationWaits = [];
  await browser.waitForText(".sites .card:first-child", /10 meters/);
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

/** Returns the colours in the column of the chart at `fraction` of its time axis. */
function listChartColors(fraction) {
  return browser.page.evaluate((fraction) => {
    const canvas = /** @type {HTMLCanvasElement} */ (document.querySelector(".chart canvas"));
    const area = /** @type {HTMLElement} */ (document.querySelector(".chart .u-over"));
    const x = Math.round(area.offsetLeft + fraction * area.offsetWidth);
    const { data } = canvas.getContext("2d").getImageData(x, area.offsetTop, 1, area.offsetHeight);
    const colors = new Set();
    for (let offset = 0; offset < data.length; offset += 4) {
      if (data[offset] > data[offset + 2] + 40) colors.add("red");
      if (data[offset + 2] > data[offset] + 40) colors.add("blue");
    }
    return [...colors].join();
  }, fraction);
}

test("a trend shades its stale interval, draws no value in it, and goes back a week", async () => {
  const startMs = Date.now() - 600_000;
  node.samples = Array.from({ length: 60 }, (_, index) => ({
    unix_ms: startMs + 10_000 * index,
    ...(index >= 20 && index < 40
      ? { min: null, mean: null, max: null, status: "stale" }
      : { min: 900 + index, mean: 1000 + index, max: 1100 + index, status: "fresh" }),
  }));
  await browser.openPage("view=substation/S1");
  await browser.waitForText('[aria-label="Trend"] .summary', /^From 900 W to 1.16 kW. ■ Stale, and shaded: .* to /);
  assert.equal(await browser.page.title(), "substation/S1 · Tieline");
  await waitUntil(async () => (await listChartColors(0.15)) === "blue");
  assert.equal(await listChartColors(0.5), "red");
  assert.equal(await listChartColors(0.85), "blue");
  await browser.saveScreenshot("trend");
  await browser.page.select('select[aria-label="Range"]', "1 week");
  await waitUntil(() => Date.now() - node.historyUrls.at(-1).searchParams.get("from_unix_ms") >= 7 * 86_400_000);
});

test("the timeline has one row for the ninety transformers of a dark substation", async () => {
  const unix_ms = Date.now();
  const createOutage = (index, parent_view) => ({
    id: `1-0-${index}`,
    type: "outage_start",
    view: `transformer/T${index}`,
    unix_ms: unix_ms + index,
    value: { parent_view, matching_source_count: 7, meter_count: 50 },
  });
  node.events = [
    ...Array.from({ length: 90 }, (_, index) => createOutage(index, "substation/S1")),
    createOutage(90, "substation/S2"),
    {
      id: "1-0-91",
      type: "decision",
      view: "region/R1",
      unix_ms: unix_ms + 91,
      value: { rule: "peak", action: "shed" },
    },
  ];
  await browser.waitForText(
    '[aria-label="Timeline"] tbody tr',
    /^.* decision region\/R1 peak · shed\n.* ✕ outage transformer\/T90 7 of 50 meters at first\n.* ✕ outage substation\/S1 at 90 of its transformers$/,
  );
  node.unreachableSites = ["b"];
  await browser.waitForText('[aria-label="Timeline"] .notice', /INCOMPLETE: no answer from b/);
});

test("an open timeline adds an outage that is logged 45 minutes after its start", async () => {
  const createOutage = (index, ageMs) => ({
    id: `1-0-${index}`,
    type: "outage_start",
    view: `transformer/T${index}`,
    unix_ms: Date.now() - ageMs,
    value: {},
  });
  node.events = [createOutage(0, 0)];
  await browser.waitForText('[aria-label="Timeline"] tbody tr', /transformer\/T0$/);
  node.events.push(createOutage(1, 45 * 60_000));
  await browser.waitForText('[aria-label="Timeline"] tbody tr', /transformer\/T0\n.*transformer\/T1$/);
});

test("a trend does not deny the samples of an unreachable site", async () => {
  node.unreachableSites = ["b"];
  await browser.openPage("view=substation/S1");
  await browser.waitForText('[aria-label="Trend"] .summary', /^No reachable site has samples/);
});

test("a long id does not push an overload's last column out of its panel", async () => {
  const value = { load_percent: 200, power_w: 80_000, rating_va: 40_000, held_power_w: 0 };
  node.matchesByQuery.overloads = [{ view: "transformer/Northern Industrial Estate 17", value }];
  await browser.waitForText('[aria-label="Overloads"] tbody tr', /Estate/);
  const overflowPx = await browser.page.$eval(
    '[aria-label="Overloads"] .table',
    (table) => table.scrollWidth - table.clientWidth,
  );
  assert.equal(overflowPx, 0);
});

const TIMELINE_ROWS = '[aria-label="Timeline"] tbody tr';
const TREND_SUMMARY = '[aria-label="Trend"] .summary';
const RULES = '[aria-label="Rules"]';
const WILDCARD_RULE = { ...SHED_RULE, view: "transformer/*", shed_above: 1, view_count: 9, unknown_count: 0 };

function createTransformerEvents(type, values) {
  return values.map((value, index) => ({
    id: `${type}-${index}`,
    type,
    view: `transformer/T${index}`,
    unix_ms: Date.now() + index,
    value: { parent_view: "substation/S1", ...value },
  }));
}

async function reloadAsDispatcher() {
  node.role = "dispatcher";
  await browser.page.reload();
}

async function clickButton(label) {
  await browser.waitForText(`[aria-label="${label}"]`, /./);
  await browser.page.$eval(`[aria-label="${label}"]`, (button) => button.click());
}

test("a timeline row has the range of its durations, and joins no different decisions", async () => {
  node.events = createTransformerEvents(
    "outage_end",
    [8100, 91_000, 90_000].map((duration_ms) => ({ duration_ms })),
  );
  await browser.waitForText(TIMELINE_ROWS, /at 3 of its transformers · after 8.1 s to 91.0 s$/);
  const decisions = ["shed", "shed", "restore"].map((action) => ({ rule: "r1", action }));
  node.events.push(...createTransformerEvents("decision", decisions));
  await browser.waitForText(TIMELINE_ROWS, /T2 r1 · restore\n.*at 2 of its transformers · r1 · shed\n/);
});

test("a trend marks its degraded interval", async () => {
  const startMs = Date.now() - 600_000;
  node.samples = Array.from({ length: 60 }, (_, index) => ({
    unix_ms: startMs + 10_000 * index,
    ...{ min: 44_000, mean: 44_000, max: 44_000, status: index >= 20 && index < 40 ? "degraded" : "fresh" },
  }));
  await browser.openPage("view=substation/S1");
  await browser.waitForText(TREND_SUMMARY, /▲ Degraded, so values may be held, and shaded amber: .* to /);
  await waitUntil(async () => (await listChartColors(0.5)) === "red,blue");
  assert.equal(await listChartColors(0.15), "blue");
});

for (const [clock, clockErrorMs] of Object.entries({ correct: 0, wrong: 5 * 3_600_000 })) {
  test(`the trend of a meter with a ${clock} clock has its current readings, and not yesterday's backfill`, async () => {
    const createReading = (savedAgeMs, delayMs, power_w) => {
      const saved_unix_ms = Date.now() - savedAgeMs;
      return { saved_unix_ms, timestamp_ms: saved_unix_ms - delayMs - clockErrorMs, power_w };
    };
    node.readings = [
      createReading(60_000, 0, 900),
      ...Array.from({ length: 10_001 }, (_, index) => createReading(30_000, 86_400_000 - index, 20_000)),
      createReading(0, 0, 1000),
    ];
    node.meterRead = { status: "fresh", value: node.readings.at(-1) };
    await browser.openPage("view=meter/M1");
    await browser.waitForText(TREND_SUMMARY, /^From 900 W to 1.00 kW\. .* dated outside it: 10,001\.$/);
  });
}

test("the trend of a silent meter draws no backfill as present load", async () => {
  node.readings = [{ saved_unix_ms: Date.now(), timestamp_ms: Date.now() - 86_400_000, power_w: 20_000 }];
  node.meterRead = { status: "degraded", value: node.readings[0] };
  await browser.openPage("view=meter/M1");
  await browser.waitForText(TREND_SUMMARY, /^Nothing is recorded in this range yet\. .* dated outside it: 1\.$/);
});

test("the page of a substation or region lists the sheds below it, and says when it may lack some", async () => {
  node.inputsByView["region_local/R1@a"] = ["substation/S1"];
  node.matchesByQuery.transformers = [
    { view: "transformer/T1", ancestors: ["substation/S1", "region/R1"], value: {} },
    { view: "transformer/T2", ancestors: ["substation/S2"], value: {} },
  ];
  node.rules = [{ ...SHED_RULE, name: "r2", view: "substation/S1" }];
  node.wildcardRules = [{ ...WILDCARD_RULE, shed_count: 2 }];
  node.wildcardStates = ["T1", "T2"].map((id) => ({ ...SHED_RULE, view: `transformer/${id}` }));
  for (const view of ["substation/S1", "region/R1"]) {
    await browser.openPage(`view=${view}`);
    await browser.waitForText(RULES, /^Rules 2 Rule .* r1 transformer\/T1 ■ SHED .* r2 substation\/S1 ■ SHED/);
  }
  node.nextRuleCursor = "1";
  await browser.waitForText(RULES, /^Rules ≥ 2 ■ INCOMPLETE: too many views/);
});

test("an incomplete list of substations is requested again sooner than a complete one", async () => {
  node.inputsByView["region_local/R1@b"] = ["substation/S2"];
  node.selectStatus = ({ pathname }) => (pathname.endsWith("R1%40b") ? 503 : 200);
  await browser.openPage("view=region/R1");
  await browser.waitForText('[aria-label="Substations"]', /INCOMPLETE: no answer from b/);
  node.selectStatus = () => 200;
  const healMs = performance.now();
  await browser.waitForText('[aria-label="Substations"]', /^Substations 1 View .*substation\/S2/);
  // The intervals are 3 s and 30 s.
  assert.ok(performance.now() - healMs < 25_000);
});

test("a list keeps its page through slow replies, and when the browser goes back to it", async () => {
  setOutages(...Array.from({ length: 250 }, (_, index) => index));
  const clickPager = (child) => browser.page.$eval(`${OUTAGES} button:${child}-of-type`, (button) => button.click());
  const waitForFirstRow = (number) =>
    browser.waitForText(`${OUTAGES} tbody a`, new RegExp(`^transformer/T${number}\n`));
  for (const number of [0, 50]) {
    await waitForFirstRow(number);
    await clickPager("last");
  }
  await waitForFirstRow(100);
  node.delayedReplies = [];
  await clickPager("first");
  await clickPager("last");
  await waitUntil(() => node.delayedReplies.length >= 2);
  setOutages(...Array.from({ length: 251 }, (_, index) => index));
  for (const sendReply of node.delayedReplies) sendReply();
  node.delayedReplies = null;
  assert.match(await browser.waitForText(OUTAGES, /^Outages 251/), /Page 3 of 6.*? transformer\/T100 /);
  await browser.followLink("transformer/T100");
  await browser.page.evaluate(() => history.back());
  await browser.waitForText("h1", /^$/);
  await waitForFirstRow(100);
});

test("an unavailable node gets one WebSocket handshake, because browsers delay those that follow failures", async () => {
  await browser.waitForText(".sites .card:first-child", /this site/);
  const paths = [];
  node.selectStatus = ({ pathname }) => {
    if (["/healthz", "/v1/links"].includes(pathname)) paths.push(pathname);
    return 502;
  };
  for (const socket of webSockets.clients) socket.terminate();
  await waitUntil(() => paths.length >= 4);
  assert.deepEqual(paths.slice(1, 4), ["/healthz", "/healthz", "/healthz"]);
  await browser.waitForText("[role=alert]", /^The server does not answer/);
  node.selectStatus = () => 200;
  await browser.waitForText(".sites .card:first-child", /this site/);
});

test("long reasons and ids leave every column in view at 1280 px", async () => {
  const [view, reason] = [`transformer/${"X".repeat(128)}`, "crew on site ".repeat(11)];
  const decision = { rule: "protect-feeders", action: "shed", view, reason, operator: "alice" };
  node.inhibits = [{ ...decision, id: "1", since_unix_ms: 1 }];
  node.decisions = [{ ...decision, id: "1", decided_unix_ms: 1, outcome: "acknowledged", field: "power_w", value: 1 }];
  node.events = [{ id: "1", type: "operator_action", view, unix_ms: 1, value: decision }];
  node.rules = [{ ...SHED_RULE, view }];
  node.wildcardRules = [{ ...WILDCARD_RULE, below: view, shed_count: 1 }];
  node.matchesByQuery.unreachable_transformers = [{ view, lost_feed: view, since_unix_ms: 1, value: {} }];
  await browser.page.setViewport({ width: 1280, height: 800 });
  await reloadAsDispatcher();
  await waitUntil(async () => (await browser.listTexts("tbody tr")).filter((text) => text.includes(view)).length === 6);
  await browser.saveScreenshot("long-texts");
  const clippedPanels = await browser.page.$$eval(".table", (tables) =>
    tables.filter((table) => table.scrollWidth > table.clientWidth).map((table) => table.parentElement.ariaLabel),
  );
  assert.deepEqual(clippedPanels, []);
});

test("the sign-in form works after a token is refused while a dialog is open", async () => {
  await reloadAsDispatcher();
  await clickButton("Inhibit all rules");
  node.selectStatus = () => 401;
  await browser.waitForText("#sign-in", /token/);
  await browser.page.click("input[name=token]");
  assert.equal(await browser.page.evaluate(() => document.activeElement.getAttribute("name")), "token");
});

test("a wildcard restore states its number of views, and a double click on Confirm leaves its result open", async () => {
  node.wildcardRules = [{ ...WILDCARD_RULE, shed_count: 5, unknown_count: 2 }];
  await reloadAsDispatcher();
  await clickButton("Restore r1 on transformer/*");
  await browser.page.type("input[name=reason]", "the peak is over");
  const [effect] = await browser.listTexts("#action-effect");
  await browser.page.click("#action-confirm");
  await browser.waitForText("#action-result", /restores have started/);
  await browser.page.$eval("#action-close", (button) => button.dispatchEvent(new MouseEvent("click", { detail: 2 })));
  assert.deepEqual(await browser.listTexts("#action-close"), ["Close"]);
  assert.match(effect, /shed or unknown, in the sites that answer: 7\./);
});

test("the row of a transformer with the id '*' has no button, which would act on all transformers", async () => {
  node.wildcardRules = [{ ...WILDCARD_RULE, shed_count: 1 }];
  node.wildcardStates = [{ ...SHED_RULE, view: "transformer/*" }];
  await reloadAsDispatcher();
  assert.doesNotMatch(await browser.waitForText(`${RULES} tbody tr`, /SHED/), /Restore|Inhibit/);
});

test("the alarm covers the tables' headers and the chart while scrolling", async () => {
  setOutages(1);
  await browser.page.setViewport({ width: 1280, height: 300 });
  await browser.waitForText("[role=alert]", /./);
  for (const selector of [`${OUTAGES} th`, ".chart .u-over"]) {
    await browser.page.waitForSelector(selector);
    const topElementId = await browser.page.$eval(selector, (element) => {
      element.scrollIntoView();
      return document.elementFromPoint(element.getBoundingClientRect().x + 5, 5).id;
    });
    assert.equal(topElementId, "alarm");
  }
});

test("a bookmarked search fills the search box", async () => {
  await browser.openPage("search=T1");
  await browser.page.reload();
  await browser.waitForText("h1", /^Search: T1$/);
  assert.equal(await browser.page.$eval("input[name=query]", (input) => input.value), "T1");
});

test("a phone has pages of ten rows, and dialog buttons of 44 px", async () => {
  setOutages(...Array.from({ length: 60 }, (_, index) => index));
  await browser.page.setViewport({ width: 390, height: 800 });
  await reloadAsDispatcher();
  assert.equal((await browser.waitForText(`${OUTAGES} tbody a`, /T0/)).split("\n").length, 10);
  await clickButton("Inhibit all rules");
  assert.equal(await browser.page.$eval("#action-confirm", (button) => button.offsetHeight), 44);
});
