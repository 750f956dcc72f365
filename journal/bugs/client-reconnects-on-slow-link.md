# Clients with 10,000 views reconnected without end at 2 Mbit/s

**Found** by a model that tested an earlier release, with `connectors/client_reconnects_without_end_on_slow_link.py`.

**Cause.** The subscriptions take 2 s to send, and the client's credit waits behind them. The node sends nothing without credit, so the client saw a second of silence, reconnected, and sent them all again.

**Fix.** A client's frame gets a heartbeat, regardless of credit, if the node has sent nothing for 100 ms. That also serves the clients of 0.3.0. Pacing in the clients would need an acknowledgement, and a
subscription has none while its owner is unreachable. The Python client also sends no pings, which would time out in the same queue.
In the script each client now needs one connection, and none of its 10,001 copies is stale at the end.

**Cost.** Copies are stale while the credit waits. A link must carry one frame a second: 16 KiB from TypeScript, and 32 KiB from Python.

**Test.** `SecureClusterTest.subscriptionsGetHeartbeatsWhileTheirCreditIsDelayed`.
