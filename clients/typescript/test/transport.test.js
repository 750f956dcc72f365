// Tokens and failover, against mock nodes on loopback.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import WebSocket from "ws";
import { Client } from "../dist/tieline.js";

const TOKEN = "secret-token";
const SAVED = { saved_count: 1, duplicate_count: 0, errors: [] };
const RETRY = { saved_count: 0, duplicate_count: 0, errors: [{ index: 0, result: "retry" }] };
const PROXY_PAGE = "<html>502 Bad Gateway</html>";

/** Starts a node that answers every request alike; with the status 0 it closes the connection. */
async function startNode(context, status, body) {
  const requests = [];
  const server = createServer((request, response) => {
    requests.push(request);
    if (status === 0) response.destroy();
    else
      response.writeHead(status, { Connection: "close" }).end(typeof body === "string" ? body : JSON.stringify(body));
  }).listen(0, "127.0.0.1");
  context.after(() => server.close());
  await once(server, "listening");
  return {
    server,
    requests,
    url: `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`,
  };
}

test("the WebSocket's token is in a header and not in the URL", async (context) => {
  const node = await startNode(context, 502, PROXY_PAGE);
  const client = new Client(node.url, { token: TOKEN, WebSocket });
  context.after(() => client.close());
  client.subscribe("region/R1");
  const [request] = await once(node.server, "request");
  assert.equal(request.url, "/v1/links");
  assert.equal(
    request.headers["sec-websocket-protocol"],
    `tieline,tieline.token.${Buffer.from(TOKEN).toString("hex")}`,
  );
});

test("a follower moves to a node that reaches more sites", { timeout: 30_000 }, async (context) => {
  const nodes = [
    await startNode(context, 200, { events: [], next_cursor: "isolated", unreachable_sites: ["a", "b"] }),
    await startNode(context, 502, PROXY_PAGE),
    await startNode(context, 200, { events: [], next_cursor: "connected", unreachable_sites: ["b"] }),
  ];
  const cursors = [];
  for await (const page of new Client(nodes.map((node) => node.url)).followEvents({}, context.signal)) {
    if (cursors.length > 0 || page.next_cursor === "connected") cursors.push(page.next_cursor);
    if (cursors.length === 20) break;
  }
  assert.deepEqual(cursors, Array(20).fill("connected"));
});

test("a token requires TLS except on loopback", () => {
  // The constructor opens no connection.
  for (const url of ["http://node.invalid", "http://127.0.0.1.invalid", "HTTP://192.0.2.1"])
    assert.throws(() => new Client(["http://localhost", url], { token: TOKEN }), /requires https/);
  assert.ok(new Client(["https://node.invalid", "http://[::1]:1", "http://127.0.0.2"], { token: TOKEN }));
});

test("a post fails over to the first node that serves it", async (context) => {
  const nodes = [
    await startNode(context, 0),
    await startNode(context, 502, PROXY_PAGE),
    await startNode(context, 503, { detail: "not ready" }),
    await startNode(context, 503, RETRY),
    await startNode(context, 200, SAVED),
  ];
  const client = new Client(nodes.map((node) => node.url));
  for (const expected of [RETRY, SAVED, SAVED]) assert.deepEqual(await client.postEvents("readings", [{}]), expected);
  assert.deepEqual(
    nodes.map((node) => node.requests.length),
    [1, 1, 1, 1, 2],
  );
});

test("an error has the status as its cause, and a refusal is not sent to another node", async (context) => {
  const proxy = await startNode(context, 502, PROXY_PAGE);
  await assert.rejects(new Client(proxy.url).postEvents("readings", [{}]), { message: /status 502/, cause: 502 });
  const refusing = await startNode(context, 401, { detail: "revoked" });
  const client = new Client([refusing.url, proxy.url]);
  await assert.rejects(client.postEvents("readings", [{}]), { message: "revoked", cause: 401 });
  assert.equal(proxy.requests.length, 1);
});
