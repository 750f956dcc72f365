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

Not built:

- A queue for backfill in the node instead of refusals. A waiting batch looks like a dead owner to its client, and 400 full windows take 20 MB.
- Treating old readings of a current stream as backfill. The feed would then confirm while a meter whose clock has stepped back still shows its former value.

## Wrong guesses

- The first suspects were the per-frame costs of gateways. They were a tenth of the generator; subscribers were half.
- Loops that used only 0.4 cores while they fell behind suggested a protocol stall or the disk. The machine had no idle core: the profiler had missed a third of the generator's CPU.
