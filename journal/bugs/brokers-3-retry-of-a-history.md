# brokers-3: the retry of a large HTTP history got `expired`

**Found by** the brokers tester, a model.

**How it showed.** A body of 500,000 irregular readings of five meters got 503. The resend of those marked `retry` got up to 4,046 `expired`. The counts were exact. Of 2M readings, a99bac65 gave 1,094,024 `expired`, and this code 14,601.

**Cause.** The 4,096 events in flight at the reply's timeout are saved afterward. Their resend exceeds the meter's digests, as in connectors-8.

**Fix and cost.** Those of [connectors-8](connectors-8-irregular-history-stalls.md): the owner keeps the digests of more events than a request has in flight.

**Tests.** `HistoryRetryTest` and `IrregularHistoryTest`. `connectors/brokers_3_http_history_retry_expired.py` passes in both orders, with 4,096 duplicates per retry.
