# Topology changes

The problem: add, remove and move actors under load, with no global master, so that no fresh view counts a meter twice
or not at all and no acknowledged reading is lost. Only the chosen options were built; the others were rejected by
argument and have no numbers.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which views must agree | A version per view, raised only above a changed actor, and an expected version per link | One version for the cluster: every view would be stale until the last site switched |
| How a mixed row becomes stale | The row says so | Stopping its proof: readers keep older proofs for a second, and would show the row as fresh. Not publishing it: followers and snapshots would need two rows per view |
| Who finishes a change | The owner of the coordinator partition | The command: an interrupt would leave meters frozen until somebody ran it again |
| When a partition switches | When its site's map has the version | On a message from the coordinator: a cut between two such messages would leave `region_local` stale until the heal |
| Concurrent commands | A compare-and-set on each partition's status | A lock with an abort: a late duplicate of a prepare could revive an aborted change |
| Versions after a move | 2^32 above every version that was read | The old owner's exact last version: it goes on marking frozen meters silent, so the new rows would have to stay hidden until it switched |
| Applying an edit | A new view table over the same sources, and a restart of the owner | Editing in place: the owner's tables and its entries in flight use view indexes |

A reading costs no extra check: the frozen bit is tested in the comparison that already tested the source's type. A
removed source leaves a tombstone, so its handle never names another id.

A change needs every site, even one that it does not edit. An unknown id may belong to the cut site, and a region
there may link the edited transformers. Applying only the reachable part would leave that region stale after the heal
until the file was applied again, unless the nodes repaired their expected versions by themselves. That repair is the
next thing to build.

## What the tests found

In `RandomChangeTest` meter n reports 2^n W, so a sum names its meters, and every update is compared with the
topologies that were planned.

| Found by | Failure | Cause | Fix |
|---|---|---|---|
| The test that cuts a site in each phase | `region_local` was stale with `feed_behind` | One frozen meter's retried reading held back its feed in the whole site | A reading of a moving source holds back no confirmation |
| The same | It still was, in two phases | An imported meter brought a feed that the new owner had no proof of | An active meter has no feed until its next reading, unless the partition knows the feed or it is lost |
| Seed 18 of 150 | A fresh view with the age 72 ms lacked three older readings | The reader kept a proof from before the view gained a transformer. The guess that agreeing versions suffice was wrong | A view that gains an input is stale until it has a new proof |
| `verify simulation`, about 65 of 100,000 seeds | Wrong sums after a change; a moved aggregate that went back | Replicas that had published at different times chose different bases for a new remote input. A moved view was built from older copies than its former owner had | Publish before the edit. A moved view waits for a proof from after its release |
| `verify cluster`, seed 401 | A partial sum had the reason `input_unreachable` | A missing proof took precedence over the row's mark | The row's reason comes first |

The 150 seeds of `RandomChangeTest` missed the wrong sums, which took the larger run. The pause of an activation and
the duration of a change have not been measured at 2M meters.
