# The engine's state and API

## Problem

Two million meters, three replicas each, must fit in 12 nodes of 512 MiB, and every replica must compute the same rows and
versions. Applications must be able to define views without writing retraction code, which is where incremental
aggregation usually goes wrong.

## The view API

Only the last option was built.

| Option | Verdict |
|---|---|
| `onInputChanged(old, new, row)` | Fastest in principle, but each application must get retraction, minimum and maximum right. |
| `compute(inputs, row)` | Simplest, but a region would read 7,000 inputs for each change. |
| Declared sums and filters, no callbacks | Allows loops over columns. Needs a small language for conditions such as "energized and not silent". |
| `addInput(input, accumulator)`, called to retract and to add | Plain Java, and retraction cannot be wrong. Costs two calls per change. |

A minimum is stored with the number of inputs that equal it, and the inputs are scanned when that reaches 0. The expected
cost is one input visit per change and extreme, without a heap per view.

History, such as `overload_count`, is confined to derived fields. They are computed after every event and not after every
entry, so the count does not depend on how a client batched its readings. Everything else is a function of the present
rows, which later let followers skip it; see [engine-speed.md](engine-speed.md).

## Versions

A view's version is the highest version among its inputs' changes, whether or not its value changed. Comparing values
would save some updates, but would make versions depend on when a replica evaluates the view.

## Silence

A timer wheel or a list in order of activity costs a cache miss per reading, and a scan of all meters per tick costs 20
row visits per reading. Each view instead keeps a lower bound on its meters' deadlines, and is scanned when it passes: half
a sequential row visit per reading, 2% of the samples in the microbenchmark at most.

A new owner continues the owner time by its own clock. Two gaps in that rule needed more:

- The new owner could publish a proof before its first tick marks anything silent. It now serves nothing until that tick is
  applied, which adds one commit to a failover.
- After a long outage, a leader can be elected and die before it logs a time. The next one has heard a leader a moment ago.
  So replication counts a contact only with a leader that has logged a command in its term, and the new owner also counts
  from when it last applied a time. The remaining case is a leader whose only command was an administrative one, followed
  by a node that has just restarted. For that, an owner that has not followed the owner time for 6 s marks all meters
  silent if the last logged wall-clock time is over 60 s old. A wrong wall clock can thus cause a false `degraded`, and a
  shorter outage with exactly these faults could still leave old power `fresh` for up to 6 s. That case was closed at its
  cause: an owner now logs its first tick before any administrative command.

## Proof groups

One proof per partition would deadlock when two partitions' regions link each other's transformers, and would let one lost
gateway make a whole partition stale. Rows are grouped by the set of feeds and remote-input sets that they depend on.

A new owner has no proof for a feed or a remote input. It leaves their logged status alone for 1 s, so a healthy failover
changes no value. A feed that returns counts only once the entry that restores it is applied; otherwise a view would be
`fresh` with `stale_input_count` above 0.

## What the tests found

| Found by | Bug |
|---|---|
| The property test, once its fake cache shared proof groups between rows | An input that moved from one group without a proof to another restarted its 1 s timeout, so `stale_input_count` stayed 0. The status was right. Inputs now take their last proof time along. |
| Reading the link cache's code | A sweep that renewed nothing still reported progress, and the cache forwards all progress. Two partitions on one node that link each other would have woken each other for ever. |
| A planted bug: followers ignore a gap between checkpoints | It passed the test twice. The first version had no follower that stayed one across a change of owner; the second compared snapshots after later checkpoints had repaired the damage. The third catches it. |

## Memory

The budget was 130 B per meter. The measured heap is 146-152 B per meter and replica, of which about 10 B are the
benchmark's own copy of the log: 96 B of row, about 20 B of id and index, and the rest views and lists. The row holds the
sequence and the timestamp twice, once for duplicate detection and once as fields. Removing that would tie the engine to
the application's row.
