// The console in Chromium and Firefox at once, on a cluster with TLS. Each test continues from the previous one's state.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { request } from "node:https";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { after, afterEach, before, test } from "node:test";
import { DESKTOP_VIEWPORT, launchBrowser, TIME_ZONE } from "./browser.js";
import {
  directory,
  HOSTILE_ID,
  launcher,
  removeCluster,
  runLocal,
  runTieline,
  startCluster,
  topologyFile,
  waitUntil,
} from "./local-cluster.js";

const OUTAGES = '[aria-label="Outages"]';
const OVERLOADS = '[aria-label="Overloads"]';
const MISSING_METERS = '[aria-label="Missing meters"]';
const METERS = '[aria-label="Meters"]';
const TRANSFORMERS = '[aria-label="Transformers"]';
const REGION_CARD = 'article:has(.parts [href$="R1%40site-a"])';
const REGION_BADGES = "article > .line > .badge";
const securityDirectory = join(directory, "security");
const caFile = join(securityDirectory, "ca.pem");

/** What each meter of the region R0 reports, by id. The other regions get generated traffic. */
const readings = new Map();
const browsers = [];
let nodes;
let load;
let gatewayTimer;
let viewerToken;

/** Adds a transformer to R0. Its meters are NAME-0 and so on. */
function addTransformer(name, substation, meterCount, ratingKva = 100, site = "site-a") {
  for (let index = 0; index < meterCount; index++) {
    appendFileSync(topologyFile, `${name}-${index},T-${name},S-${substation},R0,${site},${ratingKva}\n`);
    readings.set(`${name}-${index}`, { power_w: 500, voltage_mv: 230_000 });
  }
}

/** Resolves to the HTTP status, or to 0 without a reply. */
function postReadings(entries, query = "") {
  const body = [...entries].map(([meter_id, fields]) => ({ meter_id, timestamp_ms: Date.now(), ...fields }));
  const headers = { "Content-Type": "application/json", Authorization: `Bearer ${process.env.TIELINE_TOKEN}` };
  return new Promise((resolve) =>
    request(`${nodes[0].http_url}/v1/readings${query}`, { method: "POST", headers, ca: readFileSync(caFile) })
      .on("response", (response) => resolve(response.resume().statusCode))
      .on("error", () => resolve(0))
      .end(JSON.stringify(body)),
  );
}

function saveReadings(entries, query) {
  return waitUntil(async () => (await postReadings(entries, query)) === 200);
}

async function runInBrowsers(action) {
  await Promise.all(browsers.map(action));
}

function getUrl(server) {
  return `http://127.0.0.1:${server.address().port}`;
}

/** Returns a pattern for the browsers' local time of `unixMs`, within 1 s. */
function createTimePattern(unixMs) {
  const times = [-1000, 0, 1000].map((offsetMs) =>
    new Date(unixMs + offsetMs).toLocaleTimeString("en-GB", { timeZone: TIME_ZONE }),
  );
  return `.*(${times.join("|")})`;
}

before(async () => {
  await runTieline("topology", "generate", "--meters", process.env.METER_COUNT ?? "8000", "--output", topologyFile);
  // Without ratings, the generated traffic overloads no transformer.
  writeFileSync(topologyFile, readFileSync(topologyFile, "utf8").replace(/,[\d.]+$/gm, ","));
  appendFileSync(topologyFile, `${HOSTILE_ID},T-extra,S-extra,R1,site-a,100\nfar-0,T-far,S-far,R1,site-d,100\n`);
  addTransformer("small", "small", 1, 10);
  addTransformer("medium", "medium", 1);
  addTransformer("large", "large", 1, 190);
  for (let index = 0; index < 26; index++) addTransformer(`pair${index}`, `pair${index}`, 2);
  for (const name of ["silent", "zero", "gasp"]) addTransformer(name, "dark", 60);
  addTransformer("lost", "lost", 2);
  nodes = await startCluster("--tls");
  process.env.TIELINE_URL = nodes[0].http_url;
  process.env.TIELINE_CA_FILE = caFile;
  process.env.TIELINE_TOKEN = readFileSync(join(securityDirectory, "admin.token"), "utf8").trim();
  viewerToken = (
    await runTieline("security", "create-token", "desk", "--role", "viewer", "--directory", securityDirectory)
  ).trim();
  load = spawn(launcher, ["load", "--meters", process.env.METER_COUNT ?? "8000", "--seconds", "600"], {
    stdio: ["ignore", "ignore", "inherit"],
  });
  gatewayTimer = setInterval(() => postReadings(readings), 500);
  for (const name of ["chromium", "firefox"]) browsers.push(await launchBrowser(name, caFile));
  await runInBrowsers((browser) => browser.page.goto(nodes[0].http_url));
});

afterEach(() => runInBrowsers((browser) => browser.checkErrors()));

after(async () => {
  clearInterval(gatewayTimer);
  load?.kill();
  await runInBrowsers((browser) => browser.page.browser().close());
  await removeCluster();
});

test("an invalid token returns to the sign-in form with the reason, and so does signing out", () =>
  runInBrowsers(async (browser) => {
    await browser.waitForText("#sign-in", /needs a token/);
    await browser.submitInput("token", `“${viewerToken}”`);
    await browser.waitForText("#sign-in", /printable ASCII/);
    await browser.saveScreenshot("sign-in");
    await browser.submitInput("token", process.env.TIELINE_TOKEN);
    await browser.waitForText("#node", /site-a-1/);
    await browser.page.click("#sign-out");
    await browser.waitForText("#sign-in", /needs a token/);
    await waitUntil(() => runTieline("get", "region/R1", `--token=${viewerToken}`).catch(() => false));
    await browser.submitInput("token", viewerToken);
    await browser.waitForText("#node", /site-a-1/);
  }));

test("the overview shows this site's view of a region with its age and the scale of its trend", () =>
  runInBrowsers(async (browser) => {
    const globalView = "region_global/R1@site-a";
    const expectedView = await runTieline("get", globalView).then(
      () => globalView,
      () => "region/R1",
    );
    await browser.waitForText(REGION_CARD, new RegExp(`^${expectedView} `));
    await browser.waitForText(REGION_BADGES, /^(● fresh · age [01]\.\d s\n?)+$/);
    await browser.waitForText(`${REGION_CARD} .trend`, /^−60 s -?[\d.]+ [kMG]W -?[\d.]+ [kMG]W$/);
  }));

test("a frozen node turns the views and the lists stale", async () => {
  process.kill(nodes[0].pid, "SIGSTOP");
  try {
    await runInBrowsers(async (browser) => {
      await browser.waitForText("[role=alert]", /^The server does not answer/);
      await browser.waitForText(REGION_BADGES, /^(■ STALE .*\n?)+$/);
      await browser.waitForText(OUTAGES, /STALE \d/);
    });
  } finally {
    process.kill(nodes[0].pid, "SIGCONT");
  }
  await runInBrowsers((browser) => browser.waitForText(REGION_BADGES, /^(● fresh.*\n?)+$/));
});

test("a partition shows one alarm, running ages and live parts, and a page opened during it recovers", async () => {
  const blocks = ["site-a", "site-b"].flatMap((near) =>
    ["site-c", "site-d"].flatMap((far) => [`${near}:${far}`, `${far}:${near}`]),
  );
  await runLocal("partition", "--block", ...blocks);
  await runInBrowsers(async (browser) => {
    await browser.waitForText("[role=alert]", /^Cut off from site-c and site-d.*$/);
    await browser.waitForText(`${REGION_CARD} > .line > .badge`, /STALE ([5-9]|\d\d)\.\d s · v\d+/);
    const nearPart = `${REGION_CARD} .parts .line:has([href$="site-b"])`;
    const previousPower = await browser.waitForText(`${nearPart} .value`, /W/);
    await waitUntil(async () => !(await browser.waitForText(nearPart, /fresh/)).includes(previousPower));
    assert.match((await browser.listTexts(`${REGION_CARD} .parts .line:has([href$="site-d"])`))[0], /STALE/);
    await browser.waitForText('[data-link="site-b:site-c"]', /NO REPLY/);
    await browser.waitForText('[data-link="site-b:site-a"]', /\d+ ms/);
    await browser.waitForText('[data-link="site-c:site-d"]', /unknown/);
    await browser.waitForText(OUTAGES, /≥ 1 ■ INCOMPLETE: no answer from site-c, site-d .*T-extra/);
    await browser.waitForText("[role=status]", /rules in site-c, site-d is unknown/);
    await browser.saveScreenshot("partition");
    await browser.openPage("view=substation/S-far");
    await browser.waitForText(TRANSFORMERS, /INCOMPLETE: no answer from .*site-d$/);
    await browser.waitForText("h2", /Fields of version \d+/);
  });
  await runLocal("heal");
  await runInBrowsers(async (browser) => {
    await browser.waitForText(TRANSFORMERS, /^Transformers 1 View .*T-far/);
    await browser.openPage("");
    await browser.waitForText("[role=alert]", /^$/);
    await browser.waitForText(REGION_BADGES, /^(● fresh.*\n?)+$/);
  });
});

test("a cut between two other sites is shown", async () => {
  await runLocal("partition", "--block", "site-b:site-c");
  await runInBrowsers(async (browser) => {
    await browser.waitForText("[role=alert]", /No reply between site-b and site-c\./);
    await browser.waitForText('[data-link="site-b:site-c"]', /NO REPLY/);
    await browser.waitForText('[data-link="site-c:site-b"]', /NO REPLY/);
    await browser.waitForText('[data-link="site-c:site-d"]', /\d+ ms/);
  });
  await runLocal("heal");
  await runInBrowsers(async (browser) => {
    await browser.waitForText('[data-link="site-b:site-c"]', /\d+ ms/);
    await browser.waitForText("[role=alert]", /^$/);
  });
});

test("links lead down to a meter and up again, and it has local time, units and its id as text", async () => {
  const timestampMs = Date.now();
  await saveReadings([[HOSTILE_ID, { timestamp_ms: timestampMs, power_w: -79, voltage_mv: 229_800, energy_wh: 4200 }]]);
  await runInBrowsers(async (browser) => {
    await browser.submitInput("query", "s-ext");
    for (const view of ["substation/S-extra", "transformer/T-extra", `meter/${HOSTILE_ID}`])
      await browser.followLink(view);
    const fields = `^Measured at${createTimePattern(timestampMs)} Power -79 W Voltage 229.8 V Energy 4.20 kWh Readings`;
    await browser.waitForText(".fields", new RegExp(fields));
    assert.equal(await browser.page.$("img"), null);
    await browser.waitForText("nav", /T-extra/);
    await browser.saveScreenshot("meter");
    for (const view of ["transformer/T-extra", "substation/S-extra"]) await browser.followLink(view, "nav");
  });
});

test("search accepts an address, and ignores case", () =>
  runInBrowsers(async (browser) => {
    for (const text of ["meter/M123", "m123"]) {
      await browser.submitInput("query", text);
      await browser.waitForText("h1", new RegExp(`^Search: ${text}$`));
      await browser.waitForText(`${METERS} tbody a`, /^meter\/M123\nmeter\/M1230\n/);
    }
    await browser.openPage("");
  }));

test("overloads are ranked by percentage, and stay listed beside silent meters in 26 substations", async () => {
  readings.get("small-0").power_w = 20_000;
  readings.get("medium-0").power_w = -150_000;
  readings.get("large-0").power_w = 200_000;
  for (let index = 0; index < 26; index++) readings.delete(`pair${index}-1`);
  await runInBrowsers(async (browser) => {
    await browser.waitForText(`${MISSING_METERS} h2`, / 28$/);
    await browser.waitForText(
      `${OVERLOADS} tbody tr`,
      /^.*T-small .* 200% 20.00 kW 10.00 kVA.*\n.*T-medium .* 150% .*\n.*T-large .* 106% 200.00 kW 190.00 kVA.*$/,
    );
  });
  const firstPage = await runTieline("query", "overloads", "region/R0", "--limit", "2");
  assert.match(firstPage, /T-small +site-a +\d{4}-\S+ +20000 +10000 +200 .*\n.*T-medium.*\n2 of 3 matches/);
  const cursor = firstPage.match(/--cursor (\S+)/)[1];
  assert.match(await runTieline("query", "overloads", "--cursor", cursor), /^view.*\n.*T-large.*\n1 of 3 matches\.\n$/);
  await assert.rejects(runTieline("query", "overload"), /there is no query 'overload'.*overloads/);
  await assert.rejects(runTieline("query", "overloads", "region/R99"), /there is no region with the id 'R99'/);
  await assert.rejects(runTieline("query", "overloads", "--cursor", "MXg"), /is not the next_cursor/);
});

test("a row keeps its focus while the order changes, and a slow click reaches it", async () => {
  const link = `${OVERLOADS} a[href$="T-large"]`;
  await runInBrowsers((browser) => browser.page.focus(link));
  readings.get("large-0").power_w = 570_000;
  await runInBrowsers(async (browser) => {
    await browser.waitForText(`${OVERLOADS} tbody tr`, /^transformer\/T-large .* 300%/);
    assert.equal(await browser.page.evaluate(() => document.activeElement.textContent), "transformer/T-large");
    await browser.page.hover(link);
    await browser.page.mouse.down();
  });
  readings.get("large-0").power_w = 200_000;
  await runInBrowsers(async (browser) => {
    await browser.waitForText(`${OVERLOADS} tbody tr`, /^transformer\/T-large .* 106%/);
    await browser.page.mouse.up();
    await browser.waitForText("h1", /^transformer\/T-large/);
    await browser.page.mouse.move(0, 0);
    await browser.openPage("");
  });
});

test("outages and lost gateways are listed with their starts, and each of their meters counts once", async () => {
  const lastGasp = { power_w: 0, voltage_mv: 0 };
  for (let index = 0; index < 60; index++) {
    readings.set(`zero-${index}`, lastGasp);
    for (const name of ["silent", "gasp", "lost"]) readings.delete(`${name}-${index}`);
  }
  // These timestamps follow that of every periodic reading.
  const timestamp_ms = Date.now() + 1;
  await saveReadings(Array.from({ length: 60 }, (_, index) => [`gasp-${index}`, { timestamp_ms, ...lastGasp }]));
  await saveReadings(
    [0, 1].map((index) => [`lost-${index}`, { timestamp_ms, power_w: 900 }]),
    "?feed=gateway-7",
  );
  await runInBrowsers((browser) => browser.waitForText(OUTAGES, /substation\/S-dark .* 180 of 180/));
  const { matches } = JSON.parse(await runTieline("query", "outages", "substation/S-dark", "--json"));
  assert.equal(matches.length, 3);
  await runInBrowsers(async (browser) => {
    await browser.waitForText('[aria-label="Behind a lost gateway"]', /T-lost .* gateway-7 2 of 2/);
    await browser.waitForText('[aria-label="Feeds"] tbody tr', /^gateway-7 ■ LOST.*\n.*● live/);
    assert.doesNotMatch((await browser.listTexts(OUTAGES)).join(), /T-(silent|zero|gasp)/);
    await browser.waitForText('[aria-label="Timeline"]', /✕ outage substation\/S-dark at 3 of its transformers/);
    await browser.saveScreenshot("timeline");
    for (const { view, since_unix_ms } of matches) {
      await browser.openPage(`view=${view}`);
      await browser.waitForText("article", /✕ OUT .*Meters 60 · Dark meters 60( · Held power.*)?$/);
      await browser.waitForText(OUTAGES, new RegExp(view + createTimePattern(since_unix_ms)));
      const status = view.endsWith("silent") ? "▲ MISSING" : "✕ OUT";
      await browser.waitForText(`${METERS} tbody .badge`, new RegExp(`^(${status}.*(\n|$)){50}$`));
    }
    await browser.saveScreenshot("transformer");
    await browser.waitForText(MISSING_METERS, /^Missing meters 60 .*silent-0 /);
    await browser.page.click(`${MISSING_METERS} button:last-child`);
    await browser.waitForText(`${MISSING_METERS} tbody tr`, /^meter\/silent-50 /);
    await browser.page.mouse.move(0, 0);
    await browser.openPage("");
  });
});

test("a rule that sheds and one that is blocked are visible, with their decisions", async (context) => {
  const receiver = createServer((_, response) => response.end()).listen(0, "127.0.0.1");
  context.after(() => receiver.close().closeAllConnections());
  await once(receiver, "listening");
  const webhook = getUrl(receiver);
  const rules = ["small", "silent"].map((name) => ({
    name: `protect-${name}`,
    view: `transformer/T-${name}`,
    shed_above: 15_000,
    restore_below: 8_000,
    hold_ms: 0,
    mode: "armed",
    webhook,
  }));
  writeFileSync(join(directory, "rules.yaml"), JSON.stringify({ rules }));
  await runTieline("rules", "apply", join(directory, "rules.yaml"));
  await runInBrowsers(async (browser) => {
    await browser.waitForText("[role=status]", /Load is shed by: protect-small\. ▲ Blocked: protect-silent\./);
    await browser.waitForText(
      '[aria-label="Rules"] tbody tr',
      /^protect-small .*SHED since .*Power > 15.00 kW 20.00 kW 0\nprotect-silent .*BLOCKED since .*too many held/,
    );
    await browser.waitForText(
      '[aria-label="Decisions"]',
      /protect-small transformer\/T-small shed, acknowledged 20.00 kW/,
    );
    await browser.saveScreenshot("overview");
  });

  writeFileSync(join(directory, "rules.yaml"), "rules: []");
  await runTieline("rules", "apply", join(directory, "rules.yaml"));
  await runInBrowsers((browser) =>
    browser.waitForText("[role=status]", /^■ Load is shed by: protect-small\. ▲ Awaiting restore: protect-small\.$/),
  );
  await runTieline("rules", "restore", "protect-small", "--reason", "the rule is removed");
  await runInBrowsers((browser) => browser.waitForText("[role=status]", /^$/));
});

test("a command shows as undelivered while its webhook fails or hangs, also on the region's page", async (context) => {
  /** 0 leaves the request unanswered. */
  let statusCode = 500;
  const receiver = createServer((_, response) => statusCode && response.writeHead(statusCode).end());
  context.after(() => receiver.close().closeAllConnections());
  await once(receiver.listen(0, "127.0.0.1"), "listening");
  const rule = {
    name: "protect-the-northern-region-and-its-industrial-feeders-from-overload-during-the-evening-peak",
    view: "region/R0",
    shed_above: 3_000_000,
    restore_below: 2_000_000,
    hold_ms: 0,
    max_held_percent: 100,
    shed_effect_ms: 0,
    mode: "armed",
    expiry_ms: 1_000,
    webhook: getUrl(receiver),
  };
  const shadowRules = Array.from({ length: 101 }, (_, index) => ({
    ...rule,
    name: `shadow-${index}`,
    mode: "shadow",
    max_held_percent: index ? 100 : 0,
  }));
  writeFileSync(join(directory, "rules.yaml"), JSON.stringify({ rules: [rule, ...shadowRules] }));
  await runTieline("rules", "apply", join(directory, "rules.yaml"));
  for (const [action, powerW, failureCode, problem, banner, state] of [
    ["SHED", 4_000_000, 500, "REJECTED", /Load is shed by: protect-the/, "■ SHED since"],
    ["RESTORE", 200_000, 0, "NOT CONFIRMED", /^$/, "● restored since"],
  ]) {
    statusCode = Number(failureCode);
    readings.get("large-0").power_w = powerW;
    await runInBrowsers(async (browser) => {
      await browser.waitForText("[role=status]", new RegExp(`^■ ${action} ${problem}: ${rule.name}\\.$`));
      await browser.waitForText('[aria-label="Decisions"] h2', /the newest 100/);
      await browser.page.setViewport({ width: 1280, height: 800 });
      assert.ok(
        await browser.page.$eval('[aria-label="Rules"] .table', (table) => table.scrollWidth <= table.clientWidth),
      );
      await browser.openPage("view=region_global/R0@site-a");
      await browser.waitForText(
        '[aria-label="Rules"] tbody tr',
        new RegExp(`^${rule.name} region/R0 ■ ${action} ${problem}`),
      );
      await browser.openPage("");
    });
    statusCode = 200;
    await runInBrowsers(async (browser) => {
      await browser.waitForText('[aria-label="Rules"] tbody tr', new RegExp(`${rule.name} region/R0 ${state}`));
      await browser.waitForText("[role=status]", banner);
    });
  }
});

test("a dispatcher inhibits, releases, sheds and restores after a confirmation, and a viewer cannot", async (context) => {
  const commands = [];
  const receiver = createServer(async (message, response) => {
    const { action, view, operator, reason } = /** @type {any} */ (await json(message));
    commands.push(`${action} ${view} ${operator} ${reason}`);
    response.end();
  });
  context.after(() => receiver.close().closeAllConnections());
  await once(receiver.listen(0, "127.0.0.1"), "listening");
  const rule = {
    name: "all",
    view: "transformer/*",
    below: "substation/S-medium",
    field: "load_percent",
    shed_above: 900,
    restore_below: 800,
  };
  const delivery = {
    hold_ms: 0,
    restore_spread_ms: 0,
    mode: "armed",
    webhook: getUrl(receiver),
  };
  writeFileSync(join(directory, "rules.yaml"), JSON.stringify({ rules: [{ ...rule, ...delivery }] }));
  await runTieline("rules", "apply", join(directory, "rules.yaml"));
  const token = (
    await runTieline("security", "create-token", "alice", "--role", "dispatcher", "--directory", securityDirectory)
  ).trim();
  await waitUntil(() => runTieline("get", "region/R1", `--token=${token}`).catch(() => false));

  const signIn = async (browser, newToken) => {
    await browser.page.click("#sign-out");
    await browser.waitForText("#sign-in", /needs a token/);
    await browser.submitInput("token", newToken);
    await browser.waitForText(
      '[aria-label="Wildcard rules"] tbody tr',
      /^all transformer\/\* below substation\/S-medium armed/,
    );
  };
  const openDialog = async (browser, label) => {
    await browser.waitForText(`[aria-label="${label}"]`, /./);
    await browser.page.focus(`[aria-label="${label}"]`);
    await browser.page.keyboard.press("Enter");
    assert.deepEqual(await browser.listTexts("dialog h2"), [`${label}?`]);
  };
  const takeAction = async (browser, label, result) => {
    await openDialog(browser, label);
    await browser.submitInput("reason", browser.name);
    await browser.waitForText("#action-result", result);
    await browser.page.click("#action-close");
  };

  for (const [browser, viewer] of [browsers, browsers.toReversed()]) {
    await signIn(browser, token);
    await openDialog(browser, "Inhibit all rules");
    await browser.page.click("#action-confirm");
    assert.deepEqual(await browser.listTexts("#action-result"), [""]);
    await browser.page.click("#action-close");
    await takeAction(browser, "Inhibit all rules", /in force in every site/);
    await viewer.waitForText("[role=status]", /^■ INHIBITED: all rules\./);
    await viewer.waitForText('[aria-label="Inhibits"] tbody tr', new RegExp(`^all rules .* alice ${browser.name}$`));
    assert.deepEqual(await viewer.listTexts(".actions button"), []);
    await takeAction(browser, "Release all rules", /in force in every site/);

    await browser.openPage("view=transformer/T-medium");
    await takeAction(browser, "Shed all on transformer/T-medium", /shed is decided/);
    await viewer.waitForText("[role=status]", /^■ Load is shed by: all on 1 of 1 views\./);
    await browser.openPage("");
    await browser.saveScreenshot("dispatcher");
    await takeAction(browser, "Restore all on transformer/*", /restores have started/);
    await viewer.waitForText("[role=status]", /^$/);
    assert.deepEqual(
      commands.splice(0),
      ["shed", "restore"].map((action) => `${action} transformer/T-medium alice ${browser.name}`),
    );
    await signIn(browser, viewerToken);
  }
  const statuses = await browsers[0].page.evaluate(async (bearer) => {
    const options = { method: "POST", headers: { Authorization: `Bearer ${bearer}` }, body: '{"reason": "test"}' };
    const paths = ["inhibit", "release", "all/inhibit", "all/release", "all/shed", "all/restore"];
    return (await Promise.all(paths.map((path) => fetch(`/v1/rules/${path}`, options)))).map(({ status }) => status);
  }, viewerToken);
  assert.deepEqual(statuses, Array(6).fill(403));
});

test("a region's page has its title, its substations and its recorded trend", () =>
  runInBrowsers(async (browser) => {
    await browser.openPage("view=region/R1");
    assert.equal(await browser.page.title(), "region/R1 · Tieline");
    await browser.waitForText('[aria-label="Substations"]', /substation\/S-extra.*substation\/S-far|S-far.*S-extra/);
    await browser.waitForText('[aria-label="Trend"] .summary', /^From [\d.]+ .?W to [\d.]+ .?W. ■ Stale, and shaded/);
    await browser.saveScreenshot("region");
    await browser.openPage("view=meter/pair0-0");
    await browser.waitForText('[aria-label="Trend"] .summary', /^From 500 W to 500 W/);
  }));

test("every page fits a screen of 390 px", () =>
  runInBrowsers(async (browser) => {
    await browser.page.setViewport({ width: 390, height: 800 });
    for (const fragment of [
      "substations",
      "search=M12",
      "view=transformer/T-zero",
      "view=region_local/R1@site-a",
      "",
    ]) {
      await browser.openPage(fragment);
      await browser.waitForText(".notice", /^$/);
      assert.ok((await browser.page.evaluate(() => document.documentElement.scrollWidth)) <= 390, fragment);
      const clippedCount = await browser.page.$$eval(
        ".table, .card",
        (elements) => elements.filter((element) => element.scrollWidth > element.clientWidth + 1).length,
      );
      assert.equal(clippedCount, 0, fragment);
    }
    await browser.saveScreenshot("narrow");
    await browser.page.setViewport(DESKTOP_VIEWPORT);
  }));

test("open pages follow a topology change", async () => {
  assert.match(await runTieline("get", "meter/pair1-0"), /parents +transformer\/T-pair1\n/);
  await runInBrowsers(async (browser) => {
    await browser.openPage("view=transformer/T-pair0");
    await browser.waitForText(`${METERS} tbody a`, /^meter\/pair0-0\nmeter\/pair0-1$/);
  });
  const moved = readFileSync(topologyFile, "utf8").replace("pair1-0,T-pair1,S-pair1", "pair1-0,T-pair0,S-pair0");
  writeFileSync(topologyFile, `${moved}M-new,T-new,S-new,R-new,site-b,100\n`);
  await runTieline("topology", "apply", topologyFile);
  await runInBrowsers(async (browser) => {
    await browser.followLink("meter/pair1-0", METERS);
    await browser.waitForText("nav", /^transformer\/T-pair0$/);
    await browser.openPage("");
    await browser.waitForText("article", /R-new@site-b/);
  });
});

test("a revoked token returns to the sign-in form with the reason", async () => {
  await runTieline("security", "revoke-token", "desk", "--directory", securityDirectory);
  await runInBrowsers(async (browser) => {
    await browser.waitForText("#sign-in", /^Signed out: .*token/);
    assert.deepEqual(await browser.listTexts("main, [role=alert]"), []);
  });
});
