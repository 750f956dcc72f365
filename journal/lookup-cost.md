# The cost of look-ups

All times are single runs of one site of three nodes on a shared machine, and only indicative.

## Shuffled backfill, stopped and fast clocks

**Problem.** Each new reading was compared with all of its meter's readings in every overlapping segment. `bench backfill --sites 1 --meters 100000 --rate 50000` ended
incorrect twice. Its writer gave up after a flush of 60 s, the second time with 6.43M of 9M readings acknowledged after 233 s. The listed mismatches were all deficits of about that share.

| Option | Result |
|---|---|
| A Bloom filter per segment | Reasoned: still one probe per segment, and it cannot give the next timestamp |
| A summary per source that follows every saved reading | Reasoned: imports, rollbacks and idle periods must each invalidate it |
| **Cache a source's keys of each segment that was read** | Segments never change, so nothing is invalidated. The run is correct, in 62 s: 145,000 readings/s, near the pacer's minimum |

`SegmentSearchTest` counts the decoded rows and reads per new reading: about one segment read at most, from 25 to 200 segments, in five kinds of traffic.
Not bounded: the walk over the descriptors in memory, a duplicate of shuffled backfill, and sources that a full cache refuses.

## Late readings

**Problem.** The median acknowledgement rose [from 13 to 21 ms](identity-cost.md). The guess was duplicates, but they need no entry. A late reading did, a round later, and most batches have one.

Holding the round for look-ups would add to every lag, and an extra round costs three syncs; neither was built. The owner instead keeps two gaps per source, in 32 B.
With `bench steady --sites 1 --meters 500000 --sequences mixed --gateways-per-site 2`:

| | Ack p50, ms | Lag p99, ms | Server cores, of them compilers | RSS, MiB |
|---|---|---|---|---|
| 0.2.0 | 14.4 | 56 | 1.00, 0.37 | 1,641 |
| With the cache and gaps | 14.5 | 50 | 1.53, 0.63 | 2,054 |

## Floods and replays, which failed

| Run | Result |
|---|---|
| `bench flood`, 100,000 meters, 250,000 readings/s, 10 cores | 9M new readings took 70 s. Their repetition timed out after 2.3M. Regions were stale repeatedly, for up to 11 s |
| `bench replay`, 500,000 meters, 40 s, 6 partly shared cores | About 50,000 duplicates/s, with fresh regions for 87 s. Then a stall ended the run at 4.3M of 10.1M, with 178 stale reads. No view counted a reading twice |

[The chain](verdict-chain.md) and [admission](admission.md) have the fixes. The guesses from the code were: a client locates a source again for each reading that gets `retry`; a large look-up searches the unsealed batches in one job and is
judged in one task; undeclared backlog bypasses the pacer; and each duplicate reads and verifies a page on the node's one search thread.

With those and the page cache, on 10 shared cores:

| Run | Result |
|---|---|
| `bench replay --sites 1 --meters 500000 --seconds 15` | Correct, without a stale read: 377,000 duplicates/s, and a lag p99 of 47 ms against 29. Before the page cache, 90,000/s |
| `bench flood`, 40,000 meters, 100,000 readings/s | 3.6M new readings took 14 s, with lags up to 570 ms. **Their repetition had not ended 70 s later** |

The key cache says that some segment has a timestamp, but not which. A shuffled duplicate therefore decodes all 1,800 readings of its meter, which saturates the search thread. Keeping the segment with each key is untried.
