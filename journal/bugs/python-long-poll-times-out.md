# Python's `read_events` failed with a `wait_ms` above 10 s

**Found by** the connectors tester, a model. The call raised `TimeoutError` after 10 s at a healthy node.

**Cause.** Every request had the same timeout.

**Fix.** The timeout is at least `wait_ms` plus 6 s, which leaves that of `follow_events` at 10 s. TypeScript's `EventQuery` has no `wait_ms`.

**Test.** `test_transport.py`, `test_long_poll_outlasts_the_request_timeout`.
