# Relinking views in place

**Problem.** On 120 virtual servers, topology changes raised the storm's stale reads from 3.7% to 26%. An edit that changed any link listed all of its partition's views,
and replaced the row table, the input links, the proof groups, the rule evaluator and the recorder. Every feed then joined again.
[Two](edits-in-place.md) [earlier](live-moves.md) decisions had rejected the alternative, because every table of the owner is indexed by view, and a reconciliation relied on the full lists.

## Options

| Option | Result |
|---|---|
| Keep the rebuild, and let each successor take more from its predecessor | Not built. Every table would need a remapping, and whatever has none is lost silently |
| Let the replica derive the difference from a full list | Not built. The planner would still have to read whole partitions |
| Stable indexes, and edits that list only what changes | Chosen. A table without code for an edit keeps its content |

Few tables had to learn of an added or dropped view. The larger cost was the order: an input no longer has a lower index than its parent.
The snapshot, the topology's pages and `TopologyAgreement` had relied on that, and now use `ViewTable.getOrder`.

## What the rebuild had done implicitly

| Effect of a rebuild | In place |
|---|---|
| Every view got a new version, and so did every partial | A partial that has lost a member could change its row under its former version. The partition therefore stores the version of its last relinking, which is the minimum for an incomplete partial |
| Every feed joined again | Only the feeds below a view that gets a new parent, here or in another site |
| A rule's weight recorders and walks ended with the owner | A walk fails if the links change during it. A recorder is replaced once a scan visits other views |
| An archived edit had every link of a view that a reconciliation must restore | An edit repeats the links of each view that arrives or gains sources |
| No index of a dropped view survived | An edit frees indexes after it has taken its own, so the owner sees each one free |

The rebuild remains for the log entries of earlier releases, which must replay to the same indexes, and for a reconciliation that changes links.

## Results

All are simulated. The first three rows move 50 of 40,000 transformers, half of them between sites, in 85 partitions. A step is a call or a loop iteration, as in `LoopTaskWorkTest`.

| | Before | After |
|---|---|---|
| Rebuilt partitions, of 63 edited ones | 63 | 0 |
| Listed views | 76,535 | 574 |
| Bytes of all edits | 3.2 MB | 53 KB |
| Steps of all activations, moving 2 of a partition's 1,900 transformers | 3.5M | 1.9M |

Of the 1.9M steps, 1.2M publish a follower's views, which it had deferred since its last snapshot. The seal now does that in a task of its own,
which also brings a split's activation below the limit of `LoopTaskWorkTest`. The releases took another 1.7M, to find the frozen sources among all; a set now holds those.

**Wrong guess.** The rebuild was expected to cause stale reads by itself, through lost proofs and joining feeds. Without CPU cost it caused none: in six seeds of `MovingGrid`, the stale reads
and the regions' highest ages were the same before and after, within 2 reads and 30 ms. In recordings of four of the 120 servers, the activations took 1% of the event loops' samples during changes.
Answering [look-ups](moved-routes.md) took several times that.

## What still grows with the partition

- A destination starts a new [version history](version-histories.md), which rewrites each source's version and resends each subscribed row once.
- A follower that is not the successor restores the next checkpoint, because it answers look-ups of ids and inputs. That took about 35 ms of a worker thread per server and change, estimated from the samples of four servers.
  Restoring only on demand was not built: it would leave a follower's list of inputs outdated without a bound.
- A relinked parent adds up its local inputs again, and `TopologyAgreement` reads every link.
- An activation visits every rule state.
