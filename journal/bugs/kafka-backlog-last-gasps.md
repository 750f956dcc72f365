# A restarted Kafka source mishandled the last gasps of its backlog

**Found by** a model that tested 0.3.0, as three bugs behind a backlog of 10,000 records while one site was unreachable.

| Symptom | Cause |
|---|---|
| A healthy site's last gasp stayed unsaved until the other site returned | `SkippedZeros` released its zeros when every event of the backlog had a result |
| One refused last gasp paused the source for every site | All zeros shared a delivery that could not be deferred, so a refusal counted as a full memory |
| A re-added meter got its former device's last gasp | That delivery had no receipt proof, and the release passed no filter |

**Fix.** The zeros are released once the backlog has been read, which is all that proves that no event follows them. Only the commit waits for results.
Each zero has a delivery of its own, with its record's proof and deferral listener, and passes the filter for re-added meters when it is released.
An invalid reading after a last gasp now also makes it ordinary backfill.

Sharing the record's own delivery was the first idea. A zero would then keep its poll pending, and twelve pending polls stop the replay for 2 s.

**Tests.** `KafkaSourceTest.savesALastGaspOfALongBacklogWhileAnotherSiteIsUnreachable`, `RefusedEventsTest.theZerosOfASkippedBacklogDoNotPauseTheSource` and
`MessageSinkTest.aLastGaspOfASkippedBacklogDoesNotReachAReaddedMeter`.

**Limit.** The filter uses the client's map, which can lag an addition by a poll interval.
