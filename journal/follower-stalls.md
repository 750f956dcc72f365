# Stalls from the followers' deferred work

## Problem

`bench steady --sites 1 --sequences timestamp --seconds 600` on 8 cores had 951 stale reads and a lag of up to 1,647 ms, without any
fault. Each of the three nodes leads 8 partitions of up to 100,000 meters and follows 16, and its event loop is about 75% busy.

The first guess was that snapshots grow with the gap state. They only grew from 17 to 20 MB in six minutes, and took 5% of the loop's
samples. A timeline of JFR samples, one character per 20 ms and node, showed more than the totals did:

- `onLeaderSilent` ran for 200 to 600 ms about every 4.5 s, often on several nodes in succession, and also when no snapshot was near.
- 4.5 s is the time in which a partition fills its 3 MB of deferred entries. A catch-up empties the buffers of all of one leader's
  partitions, so they are next full together. Applying them delays that node's heartbeats, and its followers catch up in turn.
- A requested catch-up ran even if the leader had been heard since.
- Every 35 s or so, each node saved its 24 snapshots within about 8 s, at 80 to 120 ms each. Half of that is the sequence state.

## Changes

- A: a follower stops catching up when it hears the leader again.
- B: a snapshot delays the node's next one by 80 ms per MB, unless a log is at its limit.
- C: a partition defers at most 256 KB of covered entries.

One run each, on four machines. There was no time for three alternating runs, and equal builds differ widely.

| Machine | Window | Build | Lag p50, p99, max (ms) | Stale reads | Refused | Cores | Largest RSS (MiB) |
|---|---|---|---|---|---|---|---|
| 1 | 600 s | f8d43644 | 67, 533, 1,647 | 951 | 30 | 2.23 | 1,401 |
| 1 | 420 s | ead3aa27, profiled for 100 s | 121, 773, 2,187 | 1,952 | 1,384,541 | 2.48 | 1,711 |
| 1 | Stopped early | A, B | An election; stale for 2.6 s | | | | |
| 1 | 600 s | A, B, C | 131, 280, 437 | 0 | 0 | 2.46 | 1,283 |
| 2 | 100 s | ead3aa27 | 177, 1,304, 1,939 | 2,009 | 2,712,876 | 2.57 | 1,509 |
| 2 | 100 s | A | 195, 494, 613 | 0 | 1,592,260 | 2.55 | 1,502 |
| 2 | 100 s | A, B, C | 243, 635, 848 | 0 | 86,518 | 2.48 | 1,462 |
| 3 | 100 s | A | 57, 178, 306 | 0 | 183 | 2.22 | 1,456 |
| 3 | 100 s | A, B | 52, 204, 461 | 0 | 0 | 2.07 | 1,331 |
| 3 | 100 s | A, B, C | 49, 127, 348 | 0 | 0 | 2.20 | 1,350 |
| 4 | 100 s | ead3aa27 | 67, 559, 734 | 0 | 86,518 | 2.43 | 1,632 |
| 4 | 100 s | A, B | 78, 224, 395 | 0 | 189 | 2.37 | 1,387 |

A has the clear gain. B shows none in lag and perhaps 100 MiB of RSS. C helps on machines 1 and 3, and may raise the median on the
slowest. B and C stay because each bounds work that otherwise falls due at once.

With counters and `--sites 1`, the changes cost capacity. The likely cause is C, because a short run finds fewer rows in the cache.
Long runs that start at different times in each partition might regain it.

| | ead3aa27 | A, B, C |
|---|---|---|
| `capacity` on machine 3: readings per second | 8.0M | 7.3M, 7.2M |
| The same: per CPU-second | 2.68M | 2.38M, 2.31M |
| `crash` on machine 2: write pause; longest lag (ms) | 2,322; 3,990 | 2,202; 2,779 |

A second `capacity` run of ead3aa27 shared its machine with other work, and reached 2.2M.

## Not solved

- **Refusals outside the window.** Runs with 2 s of traffic refused 113, 9,610, 0, 0, 0 and 214 readings. The likely cause is the first
  reading of every meter, which is sent unthrottled to cold nodes: a client with a full buffer refuses after 600 ms without progress.
- **Collector pauses while the sequence state is first allocated**, 20 to 55 s after the start. One of 278 ms caused an election.
  No option was adopted:

| Options | Longest pause (ms) | |
|---|---|---|
| Default | 222, 273, 278 | |
| `MaxGCPauseMillis=40` | 184, 272 | 16 stale reads on machine 2 |
| `G1OldCSetRegionThresholdPercent=2` | 220 | So old regions are not the cause |
| Both, and `MaxTenuringThreshold=1` | 212 | |
| `MaxNewSize=48m`, `MaxTenuringThreshold=1` | 112, 85 | 2.7 cores instead of 2.5, and a median lag of 118 to 144 ms instead of 76 |

## An untried plan: followers that only store

This was the plan; [Checkpoints](checkpoints.md) has what was built. In the profile above, runs of deferred entries took 18% of the loop's samples.

- Raft stays as it is. A follower copies the owner's entries into pooled blocks, and its snapshot is its last checkpoint plus those.
- The owner logs a marker, encodes its state when it applies the marker, and logs paced chunks and a checksum. A follower then drops
  what precedes the marker. Application activation uses the same chunks.
- A follower keeps ids and one metadata value per source, for look-ups. Without freeing the rows, the RSS would rise.
  It restores and replays before an entry that changes the topology or the history, and in slices before it serves.
- Now and then a follower applies one interval, and compares its checksum at the next marker. The graph's applied index must then
  be in the snapshot, because a new history records it.
- Rows are packed in blocks of 128, each column as a base and a bit width, without the longest run of constant bits.
- With timestamps a snapshot has about 200 B per meter, half of it sequence state that such packing does not shrink. A checkpoint
  every four readings would then be larger than the log, so headers and pages need incremental checkpoints.

## Runs on 36f79052

`bench steady --sequences timestamp --seconds 600`, each on its own 8-core machine. All were correct, with no stale read.

| Sites | Lag p99; maximum, ms | Refused readings | Cores | Largest RSS, MiB |
|---|---|---|---|---|
| 1 | 379; 584 | 0 | 2.6 | 1,348 |
| 1 | 310; 574 | **86,518**, at an unrecorded time | 2.4 | 1,496 |
| 4 | 187; 535 | 0 | 4.8 | 592 |
| 4 | 150; 393 | 0 | 4.3 | 535 |

On b066581f, 3,000 of 300,000 meters backfilled at 70,000 readings/s without sequences. In two runs there was no election during the
backfill, and all 599 region reads were fresh.
