# A listing's last page reports no loss, although an earlier one has skipped readings

**Found by** the simulator: `retention` seeds 53372, 55598 and 56432 on 6aab210c.

**How it showed.** A page skipped a lost segment, and said so in `retained_from_unix_ms`. The segment returned before the last page, which had 0: "none is missing".
A client that kept only the last value took the listing for complete.

**Cause.** Each page had the partition's present value, which falls when a lost segment returns.

**Fix.** The HTTP cursor carries the highest value so far, and each page reports at least that. A cursor of 0.3.0 stays valid.

**Test.** `ReadingCursorTest`. The simulator reads below the HTTP layer, so its checker starts a listing again when the value falls, which excuses no further reading.
