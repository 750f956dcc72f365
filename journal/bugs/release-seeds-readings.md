# Seeds of readings, history and moves that fail on the release candidate

**Found by** the last sweep before 0.3.1: 1,667 seeds of each workload from 80000, on 5ae5e38b. A seed replays only on that commit.

| Workload and seed | How it shows | Cause | State |
|---|---|---|---|
| `history` 80324 | A valid reading is rejected as `expired` | The workload. The reading was saved at 7.7 s, and the final check set `retention_ms` to 100 at 8.5 s. Another request with the same reading was still open, and reached the owner after the expiry, so `expired` is right | Not corrected. `StoreChecker.checkExpiry` should first wait until no gateway has an open request; it follows a wait for each reading's first result only |
| `moves` 80379 | `SAVED_TWICE` for resends of expired readings, after a move and a takeover of its origin | The product, with a retention of about 25 s; see [below](#an-expired-arrival). The code is the same on fd19e1b2 | Open; expected failure in `RepeatedMoveTest.aTakeoverAfterAnExpiredArrivalSavesNoExpiredResend` |
| `moves` 81406 | The same | The same, with a retention of about 60 s and a standby that lagged by 48 s after a network partition | The same |

## An expired arrival

A meter moves again within the standby's lag plus a margin of 30 s, usually about 40 s in all. Its export then includes every batch since its arrival, and names its former partitions for the rest.
If the first of those batches has already expired, `RecentReadingExport` names only its own partition, without a seal. A takeover before the import loses the freeze too, so the origin
cannot prove that it has the range, and reports it as lost. A resend of an expired reading is then stored and answered with `saved`, instead of `expired`.

It is not applied again: with that one check disabled, both seeds pass, with exact counts and no reading missing or listed twice. By the code, the first delivery of an old reading in that range is
[not applied](../../docs/guarantees.md#ambiguous-readings) either.

The test's schedule ran with 20 to 50 s between the moves, in steps of 3 s. It failed in 4 of the 11 runs with a retention of 20 s, and in none with 60 s or 7 days.
By the code, a lost or missing segment with those batches has the same effect, and so has an import from more than three partitions.

The export could use the required selection, which has no margin, when the preferred one has no seal. That was not tried, because it changes what a move includes just before a release.
