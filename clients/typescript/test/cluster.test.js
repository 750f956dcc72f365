// The client and the console, in a real browser, against a local cluster with traffic.
import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { chromium } from "playwright-core";
import WebSocket from "ws";
import { Client } from "../dist/tieline.js";

const root = fileURLToPath(new URL("../../..", import.meta.url));
const launcher = join(root, "bin/tieline");
const directory = mkdtempSync(join(tmpdir(), "tieline-console-"));
const HOSTILE_ID = "<img src=x onerror=alert(1)>";
let nodes;
let load;
let browser;
let page;

function runTieline(...commandArguments) {
  return promisify(execFile)(launcher, commandArguments);
}

function runLocal(subcommand, ...commandArguments) {
  return runTieline("local", subcommand, "--directory", directory, ...commandArguments);
}

async function waitUntil(condition) {
  const deadlineMs = performance.now() + 60_000;
  while (!(await condition())) {
    assert.ok(performance.now() < deadlineMs, `timed out waiting for ${condition}`);
    await setTimeout(20);
  }
}

/** Resends after "retry", as a gateway does. */
async function postUntilDecided(client, ...readings) {
  let result;
  await waitUntil(async () => {
    result = await client.postEvents("readings", readings);
    return result.errors.every((error) => error.result !== "retry");
  });
  return result;
}

async function saveScreenshot(name) {
  mkdirSync(join(root, "target/screenshots"), { recursive: true });
  await page.screenshot({ path: join(root, `target/screenshots/${name}.png`) });
}

async function listRegionStatuses() {
  return [
    ...new Set(await page.locator("article").evaluateAll((cards) => cards.map((card) => card.dataset.status))),
  ].join();
}

function waitForLink(pair, text) {
  return page.locator(`[data-link="${pair}"]`).getByText(text).waitFor();
}

before(async () => {
  const generated = join(directory, "generated.csv");
  const topology = join(directory, "topology.csv");
  await runTieline(
    "topology",
    "generate",
    "--meters",
    process.env.METER_COUNT ?? "8000",
    "--sites",
    "4",
    "--output",
    generated,
  );
  writeFileSync(topology, `${readFileSync(generated, "utf8")}${HOSTILE_ID},T-extra,S-extra,R1,site-a,100\n`);
  await runLocal("start", "--topology", topology, "--nodes-per-site", "1");
  nodes = JSON.parse(readFileSync(join(directory, "cluster.json"))).nodes;
  load = spawn(launcher, ["load", "--url", nodes[0].http_url, "--topology", generated, "--seconds", "600"], {
    stdio: "ignore",
  });
  browser = await chromium.launch({
    executablePath:
      process.env.CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim(),
  });
  page = await browser.newPage({ viewport: { width: 1320, height: 900 } });
  page.on("pageerror", (error) => assert.fail(error));
  page.on("dialog", () => assert.fail("an id ran as a script"));
  await page.goto(nodes[0].http_url);
});

after(async () => {
  load?.kill();
  await browser?.close();
  await runLocal("stop");
  rmSync(directory, { recursive: true });
});

test("the client saves a reading once, and its copy turns stale while the node is frozen", async (context) => {
  const client = new Client(nodes[0].http_url, { WebSocket });
  context.after(() => client.close());
  const subscription = client.subscribe(`meter/${HOSTILE_ID}`);
  const missing = client.subscribe("meter/missing");
  const reading = { meter_id: HOSTILE_ID, timestamp_ms: Date.now(), power_w: -79 };
  const result = await postUntilDecided(client, reading, reading, { ...reading, meter_id: "missing" });
  assert.equal(result.saved_count + result.duplicate_count, 2);
  assert.deepEqual(
    result.errors.map(({ index, reason }) => [index, reason]),
    [[2, "unknown_meter"]],
  );
  assert.deepEqual(await postUntilDecided(client, reading), { saved_count: 0, duplicate_count: 1, errors: [] });
  await waitUntil(() => subscription.read().value?.power_w === -79 && subscription.read().status !== "stale");
  assert.equal(subscription.read().value.reading_count, 1);
  await waitUntil(() => missing.read().reason === "not_found");

  process.kill(nodes[0].pid, "SIGSTOP");
  try {
    await waitUntil(() => subscription.read().status === "stale");
    assert.equal(subscription.read().value.power_w, -79);
    assert.ok(subscription.read().age_ms > 1000);
    await page.getByRole("alert").getByText("The server does not answer").waitFor();
    assert.equal(await listRegionStatuses(), "stale");
  } finally {
    process.kill(nodes[0].pid, "SIGCONT");
  }
  await waitUntil(() => subscription.read().status !== "stale");
});

test("the console shows one alarm, running ages and live parts during a partition", async () => {
  await waitUntil(async () => (await listRegionStatuses()) === "fresh");
  await saveScreenshot("healthy");
  const blocks = ["site-a", "site-b"].flatMap((near) =>
    ["site-c", "site-d"].flatMap((far) => [`${near}:${far}`, `${far}:${near}`]),
  );
  await runLocal("partition", "--block", ...blocks);
  await page.getByRole("alert").getByText("Cut off from site-c and site-d").waitFor();
  assert.equal(await page.getByRole("alert").count(), 1);
  const card = page.locator('article[data-view="region/R1"]');
  const badge = card.locator(".badge").first();
  await waitUntil(async () => /STALE [5-9]\.\d s · v\d+/.test(await badge.textContent()));
  const nearPart = card.locator(".parts .line", { hasText: "R1@site-b" });
  const previousText = await nearPart.textContent();
  await waitUntil(async () => {
    const text = await nearPart.textContent();
    return text !== previousText && text.includes("fresh");
  });
  assert.match(await card.locator(".parts .line", { hasText: "R1@site-d" }).textContent(), /STALE/);
  await waitForLink("site-b:site-c", "NO REPLY");
  await waitForLink("site-b:site-a", /\d+ ms/);
  await waitForLink("site-c:site-d", "unknown");
  await saveScreenshot("partition");

  await runLocal("heal");
  await page.locator("#alarm").waitFor({ state: "hidden" });
  await waitUntil(async () => (await listRegionStatuses()) === "fresh");
});

test("the console shows a cut between two other sites", async () => {
  await runLocal("partition", "--block", "site-b:site-c");
  await page.getByRole("alert").getByText("No reply between site-b and site-c.").waitFor();
  await waitForLink("site-b:site-c", "NO REPLY");
  await waitForLink("site-c:site-b", "NO REPLY");
  await waitForLink("site-c:site-d", /\d+ ms/);
  await saveScreenshot("remote-cut");
  await runLocal("heal");
  await waitForLink("site-b:site-c", /\d+ ms/);
  await page.locator("#alarm").waitFor({ state: "hidden" });
});

test("search and drill-down reach a meter, and show its id as text", async () => {
  await page.getByRole("searchbox").fill("s-ext");
  await page.keyboard.press("Enter");
  await page.getByRole("link", { name: "substation/S-extra" }).click();
  await page.getByRole("link", { name: "transformer/T-extra" }).click();
  await page.getByRole("link", { name: `meter/${HOSTILE_ID}` }).waitFor();
  await saveScreenshot("transformer");
  await page.getByRole("link", { name: `meter/${HOSTILE_ID}` }).click();
  await page.locator(".power").getByText("-79 W").waitFor();
  assert.equal(await page.locator("img").count(), 0);
});

test("the console shows a region that a topology change adds", async () => {
  await page.getByRole("link", { name: "Tieline" }).click();
  const topology = join(directory, "topology.csv");
  writeFileSync(topology, `${readFileSync(topology, "utf8")}M-new,T-new,S-new,R-new,site-b,100\n`);
  await runTieline("topology", "apply", topology, "--url", nodes[0].http_url);
  await page.locator('article[data-view="region/R-new"]').waitFor();
});
