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

## A cut during a change

The first version had one coordinator for all steps. `InterruptedChangeTest` cuts site b from it in each phase, and
found two violations of P6. Only the first had been suspected.

| Failure | Cause | Fix |
|---|---|---|
| `region_local` was stale until the heal, in 1 of 5 phases | It linked a substation that had arrived from the cut site. That view must be stale until its former owner stops, or readers could see it go back, and its parent inherited that | The row carries its version negated. Readers treat it as stale, and parents accept it: they wait for a proof of their own anyway |
| Meters that moved between two partitions of site b refused readings until the heal, in 3 of 5 phases | Every split edits the regions' partitions, so its coordinator was in site a | Transfers between sites go first. Each site then freezes, moves, activates and releases its own actors under a coordinator of its own |

## A change during a cut

The first version needed every site, even one that it did not edit: an unknown id may belong to the cut site, and a
region there may link the edited transformers.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who decides a link between sites | The input's site, which stores it. The parent's list is a copy | A queue of pending edits for the parent: both sides' queues would need merging, and a side could not diff a file against links that it does not know |
| How the copy catches up | A node applies an ordinary change that moves nothing. It reads views without their sources | Each owner adopting the versions that it sees: it cannot tell a finished move from half of one. A sum of meter hashes in each row: it needs no repair after a move within a region, but still does after every other change |
| How the parent is stale until then | One of its present inputs from that site gets a new version | Nothing: a region would be fresh without a transformer that another region had already given up. A new version for all inputs: every substation would be edited |
| What a partial repair may assume | A view that keeps old expectations of an unreachable input is stale until it has a new proof | Trusting the versions alone: a held row from before a move and a new one from after it would both match |
| Who may add an id | A quorum of sites: more than half, or half with the first | Both sides: two sides that cannot talk cannot tell whether the other is adding the same id, and two rows with acknowledged readings cannot be merged. A site chosen by the id's hash: half of each file would be refused on each side |
| How the quorum knows that an id is new | The file's actors for the cut sites must match a digest in their last maps. Locks record how recent those maps must be | A copy of all ids in every site: at least 160 MB for 20M meters. It would let a file add here and change the cut site's actors at once, which now waits |
| Which link changes wait | Those that alter the set of sites beneath a view across the cut | Allowing all: moving site c's transformer into a substation that lay wholly in site a would put it into `region_local@a` |
| Which sites are reachable | The sites probe each other, and `--url` names the side | What the command reaches. This was built first. In a local cluster, or on a management network, the command reaches both sides, so it would commit and then wait for the heal |

A site without meters now gets an empty partition at `cluster init`. Creating one on demand would also have let it gain
meters, but a site needs a partition to hold a lock, and so to count toward the quorum.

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

The 150 seeds of `RandomChangeTest` missed the wrong sums, which took the larger run.

Twice a test of changes during a cut reported a meter that had lost its readings. The fixture had given the operator
the newest map of any node, so one side knew that the other had removed the meter, and added it again legally. The
operator now gets the map of a node on their own side.

Seed 287 of 200 further ones found edits left after the repair. The test had waited on a copy of the map that did not yet
list the skipped sites. It now waits on each site's own map, with the same deadline.

| Run | Result |
|---|---|
| 2,500 seeds of `verify simulation` whose faults include changes on both sides, at eb75811. In 828 a side changed its sites alone, and in 154 both did | No violation |
| 400 such seeds with the quorum for additions removed | 37 find a meter that is owned twice |

## Speed at 2M meters

A trace on four busy nodes showed where the time goes. An activation rebuilds the whole partition in code that runs too
seldom to be compiled: 10-170 ms each, with a flat profile, and a node ran all of its activations back to back. Each of
about 400 concurrent transfers searched for its owners again. The planner put all 2M ids in a hash map even for a dry run.

Three changes followed (2897ef3): the planner skips views whose list of sources is unchanged, concurrent calls share one
search for an owner, and a node starts its activations 30 ms apart. They were [measured only together](gains.md). Both builds ran
at once on 16 cores each of a machine without other work, three times. The CPU was close to saturated.

| `bench topology`, seconds | Before (9610a6d) | After (282e5dd) |
|---|---|---|
| Dry run | 4.1, 4.0, 4.2 | 2.9, 3.2, 3.3 |
| 10 meters: apply | 4.4, 4.4, 4.8 | 4.8, 3.5, 4.1 |
| 10 meters: longest stale region | 1.3, 1.3, 1.9 | 1.6, 1.1, 1.5 |
| 5%: apply | 12.1, 8.5, 6.2 | 9.4, 7.1, 8.1 |
| 5%: longest stale region | 7.9, 5.0, 2.8 | 5.4, 4.5, 4.6 |
| 5%: slowest acknowledgement | 9.9, 6.5, 4.7 | 8.1, 5.7, 6.3 |

Only the dry run gained. The other differences are within the noise, so the worst gap, the 5% change, is not fixed. With
one node per site and 400,000 readings/s, the least disturbed local run of the older build had regions stale for 0.9 s
and a slowest acknowledgement of 2.2 s in that change; that suggests CPU rather than round trips. The next step is to
edit a partition in place, so that its owner and links survive and the cost follows the size of the edit.

## Automatic splits

Balancing moves whole partitions, so the catalog splits one whose load alone is twice the mean of the site's nodes.
Partitions are never merged, hence the floor of 20,000 events a second: without it, an outage of most gateways would
lower the mean and split healthy partitions. The split divides by size, not by load per view, so the load of a single
hot meter survives it; the doubling wait and the limit of four partitions per node bound that case. The thresholds were
chosen by this argument, and tested only in the simulator.
