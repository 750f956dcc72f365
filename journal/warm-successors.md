# Warm successors

**Problem.** Followers only stored entries, so a new owner first restored a checkpoint and replayed up to 8 s of readings. Every follower did that as soon as the owner was silent or slow, and again at each
topology change. In a storm those replays took 640 millicores of the loops, against 235 for the owners' own work. On saturated cores they made more owners look slow.

## Apply continuously, or restore at the failover

80999eac names no successor, and the next commit reverts it. Both sides encode and decode checkpoints [on a worker](checkpoints.md#outside-the-loop).
`bench crash --nodes-per-site 5 --rate 2500000 --sequences mixed --warm-up-seconds 32 --seconds 24` ran alternately on 32 cores. All runs were correct.

| | Restore and replay | A successor that applies |
|---|---|---|
| Write pause, ms | 973, 1,284, 1,493 | 752, 1,423, 416 |
| Stale reads | 1,476, 1,909, 3,835 | 685, 801, 0 |
| Lag p99, ms | 884, 1,062, 1,537 | 859, 1,233, 298 |
| Cores of 20 nodes | 12.9, 11.8, 12.3 | 12.5, 12.8, 13.4 |
| RSS of 20 nodes, MiB | 15,660, 15,226, 15,278 | 16,101, 15,656, 15,028 |

The successor costs about 4% more CPU here and no measurable memory, because every follower already holds the rows. The ranges of the pause overlap, and **the target of 400 ms without a stale read is missed.**
The stale reads in the last lines of each run followed its second fault, the pause.

In the benchmark the killed node is ready again just before that pause. It is then the least loaded node, so the catalog prefers it as a successor, and its code is not compiled. That is the suspected cause of the slow runs; they were not traced.
A restarted process is now chosen last, and a successor applies up to 85% of its loop instead of 70%. The same command then gave, on a quieter machine and with others' changes:

| | 8fe3b001, which is kept | Without the client's slow start at a new owner |
|---|---|---|
| Write pause, ms | 500, 351, 1,036 | 398, 732, 436 |
| Stale reads | 0, 0, 1,404 | 0, 1,344, 0 |
| Lag p99, ms | 423, 504, 1,106 | 278, 586, 390 |

The second is the commit "Send a failover's backlog to the new owner in one round". Its gain is within the first one's range, so the next commit reverts it. One run in three still has about a second of stale regions after the pause, which was not traced.

## The rules

| Rule | Why |
|---|---|
| The successor gets every round at once | A delayed voter lacks committed entries, and cannot win |
| Voters refuse other candidates for 120 ms | Of five voters, three others can elect a cold one first. A tie-break alone does not prevent that |
| A busy successor only stores, and continues from the next checkpoint | At capacity, a second application would take the owners' time |
| Other followers skip to the next checkpoint at a topology change, and answer no look-up until then | They need only the ids, which a worker can decode |
| A follower whose application is stopped or of another version is no successor | `ApplicationUpgradeTest` showed that it was elected |
| The successor indexes the unsealed readings once its owner is silent | In a trace, 1% of a new owner's readings needed a look-up, whose index took 50 ms. Each batch's acknowledgement waited for it |

A wrong guess: that the first look-ups were resends, which a scan of the newest batches would settle. The trace showed a few in nearly every batch instead, so that scan was dropped.

## Elections on busy machines

A follower replaced a leader that answered no probe in time, although all nodes were equally slow. It now also requires that the leader's messages take longer to arrive, which a slow network causes and a busy loop does not.
A follower also adds the lateness of its own ticks to the leader's timeout. Neither change was measured by itself.

## What is left

One trace on a shared machine, from the election: the owner exists after 20 ms, the first batch arrives after 58 ms, and the client's window of 2,048 readings is first acknowledged after about 150 ms.
The election itself starts 200 to 280 ms after a silent failure.

One log entry per node and round was not built. A node already has one write, one sync and one frame per peer in each round. In a profile of `bench steady --sites 1 --meters 250000 --nodes-per-site 5`, reading the
groups' messages and their ticks took 4% of the CPU together, which is about all that a shared entry could save.
