# Feeds that stayed behind

**Problem.** In the storm on 120 virtual servers, a30f8786 had 27% stale reads, and 63% of those had the reason `feed_behind`. They outlasted their causes by tens of seconds.
Gateways got 17.6M refusals, owners refused 45M readings, and single readings were acknowledged after 62 s.

Each run below is a single one, and includes the changes that others made to moves, links and placement. **No change was timed alone**: the shared machine's hosts took up to a third of its CPU,
so two local runs of one build differed more than any change. The gains of single changes are counts from the simulator.

| The storm on 120 virtual servers | a30f8786 | 3070c870, with the first four changes below | 1f62c06e, with all of them |
|---|---|---|---|
| Stale reads with `feed_behind` | 6.7M | 1.4M | 30,000 |
| Refused readings | 17.6M | 0.8M | 15,000 |
| Longest acknowledgement | 62 s | 27 s | 2.4 s |
| Backlog saved by second | 101 (99%) | 93 (99%) | 94 (all) |

1f62c06e still missed both targets: 0.07% of its reads were stale, and lag p99 was 595 ms. A few feeds fell behind at each topology change, with acknowledgements of 0.9 to 1.5 s, and in the restoration.
It did not yet forward meters that were silent during their move to their feed's other partitions.

## What sustained it

| Loop | Evidence | Change | Count |
|---|---|---|---|
| A new owner had no gaps, and a moved meter's backlog waited for its import | Read, and simulated | The gap that ends a silence is replicated, and moves with its source | Look-ups for a backlog after a failover or move: none (`BacklogLookupTest`) |
| A binary feed had 5 frames per 100 ms: batch, query and confirmation, and two replies | Simulated. A packet costs a server about 70 µs in its network alone | The query and the confirmation share the batch's frame, and the token its reply | 2 frames (`FeedTest`) |
| A look-up returned to the loop after each millisecond of work, and two large ones ran at a time | Inferred: on the servers with the most refusals the loop was never idle, and all background threads together were runnable a third of the time | `Disk.submitSteps` continues on the search thread | One task per look-up (`SlowSearchTest`). In the next run, the slowest logged look-up took 0.4 s |
| Refused current batches all returned after 20 ms. One slow partition made a node refuse the HTTP backfill of all | 12,000 requests were refused unparsed | `RefusalBackoff`; congestion by partition | At most 25 refused batches in 2 s (`IngestRouterTest`) |
| A late HTTP gateway searched all 85 partitions in each request | Simulated | [A node remembers the denials](bugs/late-gateway-searches-all-partitions.md) | One search in 2 s |
| The frame queue stood at 2 to 3 s with under 2 MB | A log line, in a local storm | [Frames pay only for their own time](bugs/ingest-frames-wait-for-other-work.md) | |
| A moved meter's readings waited 2 to 15 s after its release | The gateways' acknowledgements, beside the changes' phases | [The router asks the destination](bugs/moved-readings-wait-for-a-search.md) | One round trip |
| A reply later than 200 ms causes a resend. Its backlog readings needed a look-up, which made that reply late too | Slow partitions looked up 1,000 to 8,000 readings a second, far more than their restarts | `RecentEventIndex` finds the originals in the chain | Look-ups for a resend within 8 s: none (`BacklogLookupTest`) |
| After a power loss, each HTTP feed lost a round, and a partition has no proof until all of its feeds have confirmed | Read | Followers learn their owner's token clock every 5 s | The first request confirms (`FeedStatusTest`) |

A look-up also restarted at every import into its partition, and now does so only for an import of its own sources. A former owner's look-ups end with its term.

## The replicated gap

[The first design](verdict-chain.md#a-backlog-after-a-failover) rejected it for its cost in applying and in checkpoints. Opening a gap only at the end of a silence removes the first:
the loop for ordered events accepts only live sources, so it is unchanged. The second remains. A meter without sequences that was dark for 8 s keeps a record of 32 B, until its generation changes or a backlog fills the gap.

Scanning all recent segments once at a takeover was the alternative. It would have cost a new owner its first seconds, and done nothing for moves.

## Backfill

`BackfillWindow` halves while commits take over 50 ms. On these servers they often do without any backfill, so the window stayed at its minimum of 8 KiB, less than one batch, and the refusals added load.
The minimum is now 32 KiB. The node's pacer has a second, lower floor for a loop that is over 90% busy, and backfill in a frame that has waited 200 ms is refused before its handles are checked.

The floor is 50,000 readings a second. A server of the storm needs about 10,000, and one of 20 nodes needs 28,000, so a floor of 31,000 was rejected as too close.

## Costs

- A feed that writes every 100 ms confirms one batch later. Its age peaks below 200 ms, and had peaked near 150.
- A follower makes one control call per partition in 5 s.
- The index of recent events takes up to 1 MiB per owned partition that has a backlog.

## Not built

| Option | Why |
|---|---|
| A lower priority for the sealing, merging and search threads | Together they used 0.04 to 0.15 cores. Current readings wait for searches, and a starved Java thread delays every safepoint |
| Checking for overload before the handle checksums | All of `IngestSession.submitBatch` outside the proposer had 15 of 4,157 samples of the loops |
| Dropping a queued batch whose HTTP request has timed out | It is saved anyway, which makes its resend a duplicate. It matters only while the frame queue stands |
| A queue for backfill at the owner | In a lasting overload, binary gateways would fill it beyond the deadline of any HTTP request |
| Omitting an HTTP feed's second confirmation, after the one that came with its batch | About 1% of the packets, by count |

## What stands in the way

In the run of 3070c870, a server that got 0.4 cores and owned two partitions took over a second per batch during the restoration, whatever it refused. Ingest had about a third of its loop's samples, and most of that was applying.
An HTTP feed is behind once its replies take about 450 ms, since it has two connections and passes each token one request later.

## Wrong guesses

- That look-ups took too much CPU. The search thread had 5% as many samples as the loop; it was the waiting between steps.
- That the long acknowledgements of moved meters were imports. With 3070c870, no owner logged a current reading that waited for history. With 1f62c06e a few did, 1 to 15 per log line.
- That slow commands had a cause of their own. The 47 latest were adjacent in the transformers' order, and ended when the slowest server lost its two partitions.
