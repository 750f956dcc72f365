# Overload that clients sustain

**Problem.** With 500 gateways per site, a slow second was enough for a collapse. Profiles showed four loops in which a slow owner makes its clients send more.
All figures are from single runs of `bench storm --sites 1 --meters 500000` on 10 shared cores, and only indicative.

| Loop | Change | Evidence |
|---|---|---|
| After 150 ms without progress, each client asked five replicas every 25 ms: up to 75,000 queries/s | A replica remembers a query for 1 s, and answers again when it takes over. Clients ask every 400 ms | With the [chain](verdict-chain.md), the first run that left its cold start, after 30 s |
| A refused client resent up to 50 small batches of backfill every 20 ms | The pause doubles up to 320 ms, and backfill keeps filling its next batch | Decoding and checking batches before their refusal had taken 0.16 cores |
| Backfill queued look-ups ahead of current readings, and could fill the limit on unsealed batches | It is refused at 8,192 waiting readings or 16 MiB | `bench replay` is correct, with a lag p99 of 62 ms and no stale read |
| Each gateway connected to every owner to find its feed, also after each topology change | A node of its site asks the other sites | Reasoned: about 20,000 connections between sites, twice the network emulator's limit of open files |

A fifth loop was in the node. An overloaded loop read every client's window in one cycle, so clients heard nothing for 1.5 s, reconnected and resent. Frames now wait in a queue after 50 ms of a cycle.

| Draining that queue | Result |
|---|---|
| By a timer, one frame per run, after 20 ms | No election and no reconnection, but the queue stood at 7 s for the whole run: a timer gets too small a share |
| **Also by each arriving frame** | The cold start ended within the warm-up, and no read was stale until the kill |

HTTP gateways had two more. Each resent request queued look-ups of the same ids, for 25 s after a cold start; a router now starts none while an abandoned one is unanswered, which cut the
acknowledgements of the other gateways from 9 s to 1 s. And 300,000 backfill readings/s were parsed, routed and encoded only to time out; they are now refused unparsed.
The first version also paused local look-ups for 3 s behind one for an isolated site, so a reply from any site now counts as an answer (`OverdueLookupTest`).

## At full size

The first run with 2M meters still [collapsed in its warm-up](storm.md#full-size). Without HTTP gateways the same start ended within 45 s. A tenth of the subscribers, or no optimizing compiler, did not help.
The local runs below are `bench storm --sites 2 --nodes-per-site 3` on 6 shared cores, one each. Their noise is large: one build both recovered and collapsed with 300,000 meters.

| Loop | Change | Evidence |
|---|---|---|
| After 150 ms without an answer, a router searched every partition for each waiting source whose route was new or older than a topology change | It does so only if the owner is silent, or has made no progress for 600 ms | Those searches had 3 to 5% of the servers' samples a minute after the start, and under 1% afterwards |
| HTTP backfill was refused unparsed only behind other backfill. Behind late current batches it was parsed, and timed out | Any batch that is 300 ms late limits a node to one backfill request at a time | With the row above and 300,000 meters, stale reads fell from 89% to 11% |
| Timers and tasks had 2 ms each in a cycle whose sockets took 50 | `TimeSlice`: a queue with a backlog gets as long as it has waited, up to 25 ms | Reasoned; no gain was measured alone |
| **Netty's epoll transport accepted one connection per cycle**, so a busy node took 10 to 20 a second. Its clients redial every 200 ms, and each connection timed out in the queue | `AcceptBatchAllocator` accepts up to 128 | With 500,000 meters, gateways had had no connection for 15 s and more, beside others with acknowledgements in 600 ms. Stale region reads in the warm-up fell from 818,000 to 372,000-529,000 |
| Each map update of a topology change made every gateway ask every partition for its feed | Only the changed site's partitions are asked | Counted, not timed: two queries per partition and change, instead of up to twelve |

The first version of the first row never verified the routes of an owner that sent frames but could not commit. One waiting reading then held back its feed in every site; the `history` seed 13000393 found that.

The accept queue was found last, although `connect timeout` was in every overloaded run's logs. The first guesses for readings that were 40 s late were a full queue of history look-ups and slow imports. Printing a stalled router's state showed
neither. Raising Netty's `maxMessagesPerRead` changed nothing.

Two more changes had no measurable effect on a cold start with 500,000 meters, and were dropped:

| Change | Stale region reads in the warm-up | Without it |
|---|---|---|
| Frames from other nodes, which carry HTTP requests, pass the frame queue, which starts at 10 ms (9a09da66) | 811,000 | 818,000 |
| A client with two batches that are 600 ms late fills one large batch, instead of queueing 60 small ones | 409,000 and 594,000 | 529,000 and 372,000 |

## Not built

- A queue for backfill in the node instead of refusals. A waiting batch looks like a dead owner to its client, and 400 full windows take 20 MB.
- Treating old readings of a current stream as backfill. The feed would then confirm while a meter whose clock has stepped back still shows its former value.

## Wrong guesses

- The first suspects were the per-frame costs of gateways. They were a tenth of the generator; subscribers were half.
- Loops that used only 0.4 cores while they fell behind suggested a protocol stall or the disk. The machine had no idle core: the profiler had missed a third of the generator's CPU.
