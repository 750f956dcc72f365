# Reconciling a partition that has lost a topology change

**Problem.** After all disks of a site went back to before a meter left it, two sites owned the meter. A restarted gateway found the restored copy,
and the other copy's transformer read `fresh` with a feed age of 178 ms and a frozen value, until the meter was silent. After a rollback of the
destination the meter was in no site, and a rollback during a change blocked every later change. Only an operator's whole file repaired the first two.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the newest topology comes from | Every catalog archives each change's edits before its commit, and the origin's catalog the exported states | Deriving it from the surviving partitions: removing a duplicate transformer leaves it linked by both sites' `region_local` views, so `region_global` would count it twice. Keeping edits in the partitions: they would be in every checkpoint |
| How it is applied | The edits are replayed on a description, and the difference is one ordinary change | Replaying the original commands: the other end of a transfer no longer has its states |
| How a partition learns that it is behind | Every site's summary lists every partition's edit versions | The lock version: any later change raises it. Only the site's own map: its catalog is rolled back too |
| A change that cannot finish | Detected from phases that no coordinator can produce; its locks are taken and its imports kept | A timeout: a large transfer looks the same |
| A site that is cut off after its rollback | It keeps writing. A router that reaches both sides compares their versions, and confirms no feed to the present owner | Refusing writes until another site answers: a power loss during a cut would stop the site. Look-ups that wait for every site: a route from before the heal stays wrong |

Only the chosen options were built, so the others have no numbers.

**Wrong guesses.** The archive was first written to every reachable site or not at all. `CutChangeTest` showed that a change of one site then failed when
that site was cut off just before its commit; now only edited sites must answer. Six new tests first ended with held meters, which looked like a missed
release. The fixture's timestamps were sequences, and such a clock is distrusted for 10 s after lost readings.

**Limits.** Readings that an isolated site acknowledges for a meter which has left it are discarded. A meter whose import was staged in the restored disks is
held for 10 s, because the jump of the owner time does not shift its baseline. A rollback to before a split leaves the new partitions without any replica.

## Faults that random runs found

`RandomSiteLossTest` found the first three, and the simulator's `site-loss` workload the rest, in about one seed of 1,000 together.

| Fault | Fix |
|---|---|
| A client's handle from before the loss named another meter | The reconciling edit reserves the lost handles |
| A partition that was behind proved views that lacked a moved meter's readings | No proof until the reconciling edit is active, also under a new owner |
| An operator's file added a lost meter before the reconciliation, without its state | A change reconciles first |
| An obsolete copy saved readings between the publication and the activation of the edit | The edit freezes it |
| So did a restored coordinator, and a partition that had lost only a move within its site | Every lost edit makes the partition answer `retry` |
| A meter that was moving back kept the lost site's older state | An arrival replaces the obsolete copy |
| A reader got the obsolete row, whose version had jumped | Such rows are withheld |
| A restored origin saved readings and exported again, and the first export won | An export from a later history replaces it |
| The old coordinator took an import that an abandoned partition had ignored for stored | That import fails |

Of the last six, only the meter that moves back has a directed test. The others were checked by replaying their seeds.
