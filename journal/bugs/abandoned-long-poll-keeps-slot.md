# An abandoned long poll kept its slot for 30 s

**Found by** a model, by reading.

**Cause.** A request for events with `wait_ms` polled the owners until its deadline, whether or not its client had left. It kept one of the node's 512 slots for history, so clients that reconnect often could make other reads fail with 503.

**Fix.** Like a report, the poll checks its HTTP connection, and ends with its next page. A client that only closes its sending side gets that page.
The binary protocol's requests have no such check, and still wait until their deadline.

**Test.** `EventLogTest.aWaitingRequestEndsWhenItsCallerHasLeft`.
