# A replaced transformer's outage can have a later `since_unix_ms` (open)

**Found** once by a tester, a model, when a dark meter moved to a new transformer.

**Cause.** `outages` takes the earlier of the meters' last current reading and the transformer's detection of the outage, and a new transformer detects it at the move. The start is kept if the meters have stopped reporting. It is the time of the move if they keep reporting 0 V, and for a partial outage, whose documented start is its detection.
The event log and the reliability report have each meter's own start, which moves with it.

**Not tried.** A meter's row has no time of its first 0 V, and a query cannot read the recorded periods. A fix needs a new field of the meter or a new method of `QueryRow`.

**Tests.** `MovedOutageTest.aReplacedTransformerKeepsTheStartOfItsOutage` passes. `aReplacedTransformerKeepsTheFirstReportOfZeroVolts` is an expected failure.
