# The console reconnected up to 20 s after its node had returned

**Found** by a model that tested 0.3.0 in Chromium, with five pages open and a node that was paused or killed for a minute.

**Cause.** Browsers delay a WebSocket by more after each failed one, and the client tried every 100 ms. It also gave up on a delayed attempt after 2 s.

**Fix.** After one failed handshake, a client on its node's own page polls `/healthz` twice a second, and connects once that answers, with a timeout of 10 s. Other pages cannot fetch from the node, and Node.js has no such delay.

One run of each version, with three clients in one page and an outage of 30 s, from `/readyz` until all were connected:

| | Chromium, before | After | Firefox, before | After |
|---|---|---|---|---|
| Killed | 3.8 s | 0.3 s | 4.9 s | 0.4 s |
| Paused | 0.3 s | 0.2 s | 0.5 s | 0.3 s |

**Test.** `console-lists.test.js`, "an unavailable node gets one WebSocket handshake".
