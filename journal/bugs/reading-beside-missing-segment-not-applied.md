# A reading was acknowledged but not applied, although a backup had the missing segment

**Found by** a model that reviewed the known issues of 0.3.0. After an interrupted restore, a segment counted as lost after 20 s. A first-time reading in its range was then stored and acknowledged
but never counted, also once the repeated restore had brought the segment. No metric or log line showed that.

**Cause.** The cluster took "no running node has the file" for "no copy exists". Only an operator knows the second.

**Fix.** Such a reading gets `retry` until the segment returns or `cluster acknowledge-loss` makes the loss final. A lost segment does not expire before that. Each reading that is then stored without being
applied is counted in `tieline_history_unapplied_readings`, and logged.

After the acknowledgement, [two histories](../takeover-history.md#a-reading-below-the-marks) give the owner the same state and request. The reading is stored in both, and counted twice in neither.

**Tests.** `DeletedHistoryTest.aReadingInALostRangeWaitsUntilTheSegmentReturns` and `aSecondLossOfASegmentNeedsItsOwnAcknowledgement`.

**Cost.** After a takeover that lacks segments, resends and backfill in their ranges wait for the operator's command instead of 20 s. Current readings, and those above the copy's marks, do not wait.
