// The client and the console, in a real browser, against a local cluster with traffic.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { after, before, test } from "node:test";
import WebSocket from "ws";
import { Client } from "../dist/tieline.js";
import { HOSTILE_ID, removeCluster, startCluster, topologyFile, waitUntil } from "./local-cluster.js";

let nodes;

/** Resends after "retry", as a gateway does. */
async function postUntilDecided(client, ...readings) {
  let result;
  await waitUntil(async () => {
    result = await client.postEvents("readings", readings);
    return result.errors.every((error) => error.result !== "retry");
  });
  return result;
}

before(async () => {
  writeFileSync(
    topologyFile,
    `meter_id,transformer_id,substation_id,region_id,site\n${HOSTILE_ID},T1,S1,R1,site-a\nM2,T2,S2,R1,site-a\n`,
  );
  nodes = await startCluster();
});

after(removeCluster);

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
  const resent = await postUntilDecided(client, { ...reading, measured_ms: reading.timestamp_ms });
  assert.deepEqual(resent, { saved_count: 0, duplicate_count: 1, not_shown_count: 0, errors: [] });
  await waitUntil(() => subscription.read().value?.power_w === -79 && subscription.read().status !== "stale");
  assert.equal(subscription.read().value.reading_count, 1);
  await waitUntil(() => missing.read().reason === "not_found");

  process.kill(nodes[0].pid, "SIGSTOP");
  try {
    await waitUntil(() => subscription.read().status === "stale");
    assert.equal(subscription.read().value.power_w, -79);
    assert.ok(subscription.read().age_ms > 1000);
  } finally {
    process.kill(nodes[0].pid, "SIGCONT");
  }
  await waitUntil(() => subscription.read().status !== "stale");
});

test("a follower gets the start and the end of an outage, and a refusal ends it", async () => {
  const client = new Client(nodes[0].http_url);
  const postVoltage = (voltage_mv) =>
    postUntilDecided(client, { meter_id: "M2", timestamp_ms: Date.now(), power_w: 0, voltage_mv });
  await postVoltage(0);
  const events = [];
  for await (const page of client.followEvents(
    { view: "substation/S2", view_type: ["meter"], cursor: null },
    AbortSignal.timeout(60_000),
  )) {
    events.push(...page.events);
    if (events.length >= 2) break;
    if (page.events.length > 0) await postVoltage(230_000);
  }
  assert.deepEqual(
    events.map(({ type, view }) => `${type} ${view}`),
    ["outage_start meter/M2", "outage_end meter/M2"],
  );
  assert.deepEqual((await client.readEvents({ view: "meter/M2", type: "outage_end" })).events, events.slice(1));
  await assert.rejects(client.followEvents({ cursor: "invalid" }).next(), /cursor must be/);
});
