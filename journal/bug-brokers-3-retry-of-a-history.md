# brokers-3: the retry of a large HTTP history got `expired`

**Found by** the brokers tester, a model.

**How it showed.** A body of 500,000 irregular readings of five meters got 503. The resend of those marked `retry` got up to 4,046 `expired`. The counts were exact. Of 2M readings, a99bac65 gave 1,094,024 `expired`, and this code 14,601.

**Cause.** The 4,096 events in flight at the reply's timeout are saved afterward. Their resend exceeds the meter's digests, as in connectors-8.

**Fix.** None was tried. Keeping the events in flight per source within the digests may fix both.

**Cost.** None.

**Test.** `IrregularHistoryTest.recognizesAResendOfTheLastBatch` is the expected failure of the cause. `connectors/brokers_3_http_history_retry_expired.py` still fails.
