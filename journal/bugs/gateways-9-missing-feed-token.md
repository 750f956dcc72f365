# The overloaded 503 had no feed token (gateways-9)

**Found by** the gateways tester, a model.

**Symptom.** A reply with counts lacked `feed_token` after the serving node had paused.

**Cause.** The reply for a timed-out call to the event loop was built without one.

**Fix.** It returns the request's token, or a token that names no partition.

**Cost.** None.

**Tests.** `IngestHandlerTest`. The method that it calls had no token parameter before, so only the script was seen to fail.
