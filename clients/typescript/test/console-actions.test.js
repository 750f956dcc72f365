// A dispatcher's actions under faults, in Chromium and Firefox, on two sites with TLS. The rule's view is in site-b.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { after, afterEach, before, test } from "node:test";
import { launchBrowser } from "./browser.js";
import { directory, removeCluster, runTieline, startCluster, topologyFile, waitUntil } from "./local-cluster.js";

const VIEW = "transformer/T2";
const INHIBIT_ROWS = '[aria-label="Inhibits"] tbody tr';
const securityDirectory = join(directory, "security");
const caFile = join(securityDirectory, "ca.pem");
const browsers = [];
const commands = [];
const tokens = {};
let nodes;
let receiverStatus = 200;

const receiver = createServer(async (message, response) => {
  const { action, reason } = /** @type {any} */ (await json(message));
  if (receiverStatus === 200) commands.push(`${action} ${reason}`);
  response.writeHead(receiverStatus).end();
});

/** Runs `tieline rules` at the node of site-b. */
function runRules(...commandArguments) {
  return runTieline("rules", ...commandArguments, "--url", nodes[1].http_url);
}

async function listInhibitReasons() {
  return JSON.parse(await runRules("list")).inhibits.map(({ reason }) => reason);
}

async function openDialog(browser, label) {
  await browser.waitForText(`[aria-label="${label}"]`, /./);
  await browser.page.focus(`[aria-label="${label}"]`);
  await browser.page.keyboard.press("Enter");
}

async function confirmAction(browser, reason, result) {
  await browser.submitInput("reason", reason);
  await browser.waitForText("#action-result", result);
  await browser.page.click("#action-close");
}

/** Confirms the open dialog, and keeps its POST request in the page until the page's `sendPost` is called. */
async function confirmWithDelayedPost(browser, reason) {
  await browser.page.evaluate(() => {
    const page = /** @type {any} */ (globalThis);
    const sendRequest = page.fetch;
    page.fetch = async (url, options) => {
      if (options.method === "POST") {
        page.fetch = sendRequest;
        await new Promise((resolve) => Object.assign(page, { sendPost: resolve }));
      }
      return sendRequest(url, options);
    };
  });
  await browser.submitInput("reason", reason);
  await waitUntil(() => browser.page.evaluate(() => "sendPost" in globalThis));
}

before(async () => {
  writeFileSync(
    topologyFile,
    "meter_id,transformer_id,substation_id,region_id,site\nM1,T1,S1,R1,site-a\nM2,T2,S2,R2,site-b\n",
  );
  nodes = await startCluster("--tls");
  await once(receiver.listen(0, "127.0.0.1"), "listening");
  process.env.TIELINE_CA_FILE = caFile;
  process.env.TIELINE_TOKEN = readFileSync(join(securityDirectory, "admin.token"), "utf8").trim();
  for (const name of ["alice", "bob"]) {
    const options = ["--role", "dispatcher", "--directory", securityDirectory];
    tokens[name] = (await runTieline("security", "create-token", name, ...options)).trim();
  }
  const port = /** @type {import("node:net").AddressInfo} */ (receiver.address()).port;
  const rule = { name: "all", view: "transformer/*", below: "region/R2", shed_above: 900, restore_below: 800 };
  const delivery = { hold_ms: 0, expiry_ms: 3000, mode: "armed", webhook: `http://127.0.0.1:${port}` };
  writeFileSync(join(directory, "rules.yaml"), JSON.stringify({ rules: [{ ...rule, ...delivery }] }));
  await runRules("apply", join(directory, "rules.yaml"));
  for (const { http_url } of nodes)
    await waitUntil(() => runTieline("rules", "list", "--url", http_url, `--token=${tokens.bob}`).catch(() => false));
  for (const name of ["chromium", "firefox"]) {
    const browser = await launchBrowser(name, caFile);
    browsers.push(browser);
    await browser.page.goto(`${nodes[0].http_url}#view=${encodeURIComponent(VIEW)}`);
    await browser.waitForText("#sign-in", /needs a token/);
    await browser.submitInput("token", tokens.alice);
    await browser.waitForText('[aria-label="Rules"] tbody tr', /^all transformer\/T2/);
  }
});

afterEach(() => {
  for (const { pid } of nodes) process.kill(pid, "SIGCONT");
  for (const browser of browsers) browser.checkErrors();
});

after(async () => {
  for (const browser of browsers) await browser.page.browser().close();
  receiver.close().closeAllConnections();
  await removeCluster();
});

test("a release ends only the inhibit of its row", async () => {
  for (const browser of browsers) {
    for (const name of ["alice", "bob"])
      await runRules("inhibit", "all", "--view", VIEW, "--reason", name, `--token=${tokens[name]}`);
    await browser.waitForText(INHIBIT_ROWS, /alice alice.*\n.*bob bob/);
    await openDialog(browser, `Release all on ${VIEW}`);
    await confirmAction(browser, "done", /^● .* Another inhibit still applies\.$/);
    assert.deepEqual(await listInhibitReasons(), ["bob"]);
    await browser.waitForText(INHIBIT_ROWS, /^.*bob bob.*$/);
    await openDialog(browser, `Release all on ${VIEW}`);
    await browser.waitForText("#action-effect", /the inhibit by bob/);
    await confirmAction(browser, "done", /in force in every site\.$/);
    await browser.waitForText(INHIBIT_ROWS, /^$/);
  }
});

test("a shed that timed out at a paused node is not sent when the node resumes", async () => {
  for (const browser of browsers) await openDialog(browser, `Shed all on ${VIEW}`);
  await Promise.all(browsers.map((browser) => confirmWithDelayedPost(browser, "abandoned")));
  process.kill(nodes[0].pid, "SIGSTOP");
  for (const browser of browsers) await browser.page.evaluate(() => /** @type {any} */ (globalThis).sendPost());
  for (const browser of browsers) {
    await browser.waitForText("#action-result", /^■ The result is unknown\./);
    await browser.page.click("#action-close");
  }
  process.kill(nodes[0].pid, "SIGCONT");
  // The node serves this after the abandoned requests.
  await waitUntil(() =>
    runTieline("rules", "inhibit", "--all", "--reason", "resumed", "--url", nodes[0].http_url).catch(() => false),
  );
  await runRules("release", "--all", "--reason", "done");
  assert.deepEqual(JSON.parse(await runRules("decisions")).decisions, []);
  assert.deepEqual(commands, []);
});

test("a shed whose reply is lost has an unknown result, and one that no node received has none", async () => {
  for (const browser of browsers) {
    await browser.page.evaluate(() => {
      const page = /** @type {any} */ (globalThis);
      const sendRequest = page.fetch;
      page.fetch = async (url, options) => {
        const response = await sendRequest(url, options);
        if (options.method !== "POST") return response;
        page.fetch = sendRequest;
        return new Response("a proxy's error page", { status: 504 });
      };
    });
    await openDialog(browser, `Shed all on ${VIEW}`);
    await confirmAction(browser, "lost reply", /^■ The result is unknown\./);
    await waitUntil(() => commands.length === 1);
    await runRules("restore", "all", "--view", VIEW, "--reason", "done");
    assert.deepEqual(commands.splice(0), ["shed lost reply", "restore done"]);
  }
  for (const browser of browsers) await openDialog(browser, `Shed all on ${VIEW}`);
  process.kill(nodes[1].pid, "SIGSTOP");
  await Promise.all(
    browsers.map((browser) => confirmAction(browser, "unreachable", /^■ Refused: .*nothing was changed/)),
  );
  process.kill(nodes[1].pid, "SIGCONT");
});

test("the pages above a shed transformer list it, and a meter's trend omits its backfill", async () => {
  await waitUntil(async () => JSON.parse(await runRules("list")).unreachable_sites.length === 0);
  await runRules("shed", "all", "--view", VIEW, "--reason", "listed");
  const backfillFile = join(directory, "backfill.csv");
  writeFileSync(backfillFile, `meter_id,timestamp_ms,power_w\nM1,${Date.now() - 86_400_000},20000\n`);
  await runTieline("ingest", backfillFile, "--backfill", "--url", nodes[0].http_url);
  const checkPages = async (browser) => {
    for (const view of ["substation/S2", "region/R2"]) {
      await browser.openPage(`view=${view}`);
      await browser.waitForText('[aria-label="Rules"] tbody tr', new RegExp(`^all ${VIEW} ■ SHED since`));
    }
    await browser.openPage("view=region/R1");
    await browser.waitForText('[aria-label="Rules"] h2', /^Rules 0 /);
    await browser.openPage("view=meter/M1");
    await browser.waitForText('[aria-label="Trend"] .summary', /^Nothing is recorded .* dated outside it: 1\.$/);
  };
  await Promise.all(browsers.map(checkPages));
  await runRules("restore", "all", "--view", VIEW, "--reason", "done");
  assert.deepEqual(commands.splice(0), ["shed listed", "restore done"]);
});

test("the banner and the table name a wildcard rule's rejected shed and restore", async () => {
  receiverStatus = 500;
  for (const browser of browsers) await browser.openPage("");
  for (const action of ["shed", "restore"]) {
    await waitUntil(async () => JSON.parse(await runRules("list")).unreachable_sites.length === 0);
    await assert.rejects(runRules(action, "all", "--view", VIEW, "--reason", "rejected"), /delivery rejected/);
    for (const browser of browsers) {
      const problem = `■ ${action.toUpperCase()} REJECTED`;
      const banner = await browser.waitForText("[role=status]", new RegExp(`^${problem}: all on ${VIEW}\\.`));
      assert.doesNotMatch(banner, /Load is shed|state unknown/);
      await browser.waitForText('[aria-label="Rules"] tbody tr', new RegExp(`^all ${VIEW} ${problem}`));
    }
  }
  assert.deepEqual(commands, []);
});
