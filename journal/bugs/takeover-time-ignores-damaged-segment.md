# A takeover's time did not allow for a damaged segment

**Found by** the simulator: `site-loss` seed 1269 on 92b0d38b. One holder had a segment when the site was destroyed, and a bit of that copy flipped.
The takeover reported a complete copy through 8.3 s, although the segment had readings that were saved before 5.6 s. A replay from the printed time left them lost.

**Cause.** The time was that of the checkpoints. The audit after the takeover listed absent files beside it, but took a file of the right length for intact, and a run without `--confirm` compared nothing.

| Option | Verdict |
|---|---|
| Start from an older checkpoint that does not list the segment | A holder keeps one copy, and an old segment is in all of them |
| Keep the intact pages of the file | The other readings are still lost, so the time must change anyway |
| Wait until the replicas have fetched everything | Exact, but the repair's 32 MiB/s make that 4.5 hours for 520 GB |
| Verify before the commit | The site would serve nothing while its history is read |
| **Verify one copy after the commit, and lower the time** | Chosen |

**Fix.** `HistoryAudit.verifySegments` has the nodes read each segment until one copy is intact. A first version skipped the files that the owner has, but the owner can be a holder.
`SiteTakeover.Result.completeUnixMs` is the earliest saved time of the missing readings, if that precedes the checkpoints.
Without `--confirm` the command compares the holders' files with their catalogs.

The map keeps the checkpoints' time, from which the Kafka source replays. A replay into a lost range gets `retry` until an operator acts, so an earlier start could stop the source for all sites.

A model that tested the fix ran the advised `acknowledge-loss` at once. It did nothing, because an owner logs a loss only after 20 s. The takeover now waits for that.

**Cost.** The command returns only after the holders have read the history once; the site serves meanwhile, and the checkpoints' time is printed first. Merges on those nodes share the queue with that read.

**Limit.** A last copy that is damaged after its verification is reported by `cluster status --check`, and by repeating the command.

**Tests.** `HistoryTransferTest.theTimeOfATakeoverPrecedesADamagedSegment`. The `site-loss` workload accepts an earlier time only after a fault has damaged a disk of the standby, and still requires every reading after the replay.
