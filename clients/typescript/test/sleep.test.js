// Ages on a machine that sleeps, with fake clocks and a fake socket.
import assert from "node:assert/strict";
import os from "node:os";
import { afterEach, beforeEach, mock, test } from "node:test";
import { Client } from "../dist/tieline.js";

const hasBootClock = process.platform === "linux" && process.getBuiltinModule !== undefined;
let clocks;
let socket;
let client;
let subscription;

class FakeSocket {
  OPEN = 1;
  readyState = 1;
  sentMessages = [];
  onmessage;

  constructor() {
    socket = this;
  }

  send(text) {
    this.sentMessages.push(...JSON.parse(text));
  }

  close() {}

  receiveFrame(...messages) {
    this.onmessage({ data: JSON.stringify(messages) });
  }
}

function advanceClocks(elapsedMsByClock) {
  for (const [name, elapsedMs] of Object.entries(elapsedMsByClock)) clocks[name] += elapsedMs;
}

/** Returns a proof for the time of a new token. */
function createProof() {
  socket.receiveFrame({ type: "credit_request", id: 1 });
  return { type: "proof", group: "g", time_ms: socket.sentMessages.at(-1).token_ms, reason: "owner_unreachable" };
}

function assertAge(expectedStatus, elapsedMs) {
  const view = subscription.read();
  assert.equal(view.status, expectedStatus);
  assert.ok(view.age_ms >= elapsedMs && view.age_ms < elapsedMs + 50, `age_ms is ${view.age_ms} after ${elapsedMs} ms`);
}

beforeEach(() => {
  clocks = { monotonicMs: 50_000, bootMs: 100_000, wallMs: 1_800_000_000_000 };
  mock.method(performance, "now", () => clocks.monotonicMs);
  mock.method(os, "uptime", () => clocks.bootMs / 1000);
  mock.method(Date, "now", () => clocks.wallMs);
  client = new Client("http://127.0.0.1", { WebSocket: /** @type {any} */ (FakeSocket) });
  subscription = client.subscribe("region/R1");
  socket.receiveFrame(
    { type: "link", id: 1, group: "g" },
    { type: "row", id: 1, version: 1, degraded: false, topology_changing: false, value: { power_w: 5 } },
    createProof(),
  );
});

afterEach(() => {
  client.close();
  mock.restoreAll();
});

test("a sleep counts once, and the copy is fresh after the next proof", () => {
  advanceClocks({ bootMs: 5000, wallMs: 5000 });
  assertAge("stale", 5000);
  socket.receiveFrame(createProof());
  advanceClocks({ monotonicMs: 250, bootMs: 250, wallMs: 250 });
  assertAge("fresh", 250);
});

test("an expired feed time degrades the copy without a message, and the row decides whether it is stale", () => {
  const readStatus = () => ["status", "reason", "degraded_reason"].map((name) => subscription.read()[name]);
  assert.equal(subscription.read().feed_age_ms, null);
  const proof = createProof();
  socket.receiveFrame({ ...proof, feed_time_ms: proof.time_ms - 900 });
  assert.deepEqual(readStatus(), ["fresh", null, null]);
  advanceClocks({ monotonicMs: 200, bootMs: 200, wallMs: 200 });
  assert.deepEqual(readStatus(), ["degraded", null, "feed_behind"]);
  assertAge("degraded", 200);
  socket.receiveFrame({ type: "row", id: 1, version: 2, degraded: true, feed_status: "stale", value: {} });
  assert.deepEqual(readStatus(), ["stale", "feed_behind", null]);
  assertAge("stale", 1100);
  assert.equal(subscription.read().feed_age_ms, subscription.read().age_ms);
});

test("a proof that was buffered during a sleep is stale on arrival", () => {
  const proof = createProof();
  advanceClocks({ bootMs: 5000, wallMs: 5000 });
  socket.receiveFrame(proof);
  assertAge("stale", 5000);
});

test("a sleep counts although the wall clock steps back", { skip: !hasBootClock }, () => {
  advanceClocks({ bootMs: 5000, wallMs: -60_000 });
  assertAge("stale", 5000);
});

test("a sleep counts although the wall clock steps back by exactly its length", { skip: !hasBootClock }, () => {
  advanceClocks({ monotonicMs: 10, bootMs: 5010, wallMs: 10 });
  assertAge("stale", 5010);
});

test("a suspension that only the wall clock shows counts, also after a later backward step", () => {
  advanceClocks({ wallMs: 5000 });
  assertAge("stale", 5000);
  advanceClocks({ wallMs: -60_000 });
  assertAge("stale", 5000);
});

test("keeps the copy of a refused subscription, and retries after a second", () => {
  socket.receiveFrame({ type: "error", id: 1, message: "no memory" });
  socket.sentMessages = [];
  advanceClocks({ monotonicMs: 1100, bootMs: 1100, wallMs: 1100 });
  socket.receiveFrame();
  const { version, status, reason } = subscription.read();
  assert.deepEqual([version, status, reason], [1, "stale", "no memory"]);
  assert.deepEqual(socket.sentMessages, [{ type: "subscribe", id: 1, view: "region/R1", version: 1 }]);
  socket.receiveFrame({ type: "link", id: 1, group: "g" }, createProof());
  assertAge("fresh", 0);
});

test("refused subscriptions are repeated in few frames", () => {
  const ids = Array.from({ length: 3000 }, (_, index) => index + 2);
  for (const id of ids) client.subscribe(`meter/M${id}`);
  socket.receiveFrame(...ids.map((id) => ({ type: "error", id, message: "no memory" })));
  advanceClocks({ monotonicMs: 1100, bootMs: 1100, wallMs: 1100 });
  socket.sentMessages = [];
  const send = mock.method(socket, "send");
  socket.receiveFrame();
  assert.deepEqual(
    socket.sentMessages.map((message) => message.id),
    ids,
  );
  assert.ok(send.mock.callCount() < 20, `${send.mock.callCount()} frames`);
});
