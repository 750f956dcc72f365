# Consensus: our own Raft, with a join barrier

## Problem

An acknowledged reading must survive a node that returns with an old or empty disk, and an owner
must be able to prove that it still owns. Raft assumes that a disk never forgets.

## Why no library

Measured before the design: three processes, eight groups, fsync on, loopback, JDK 17, the best of
several short runs on a busy machine.

| | MicroRaft 0.9 | SOFAJRaft 1.4.1 | Ratis 3.3.1 |
|---|---|---|---|
| A member returns with an old or empty disk and votes | lost 100 of 110 acknowledged entries | same | same |
| With a barrier around the library | none lost | none lost | none lost |
| CPU per 2 KiB entry; commit p99 | 341 µs; 7 ms | 1,744 µs; 13 ms | 1,682 µs; 272 ms |
| Idle CPU per process | 1.2% | 21% | 16% |
| Failover after a kill, p50/max | 248/273 ms | 314/534 ms | 465/808 ms |
| Deterministic simulation | yes | no | no |

MicroRaft needed six workarounds, two of which forged messages, and 41 of 1,000 seeds stayed
leaderless because a rejected pre-vote never raised the asker's term. Ratis confirmed a linearizable
read with both followers paused. Our replication's CPU per entry has not been measured in isolation,
so there is no comparison with the third row yet.

Three barrier rules were modelled over 40,000 schedules, without snapshots or membership changes:
"collect all logs and let the best lead" had 91 violations, "vote unanimously, then count at once"
had 134, and "count only toward unanimous decisions until a committed entry names the incarnation"
had none. The Spin model reproduces the second failure (`JOIN_AT_ELECTION`).

## What membership changes added to the barrier

A unanimous decision is safe only if the voters include two members of every majority that can have
decided before, since one of them may have forgotten. That holds between configurations of three or
more voters, and fails around two.

| Case | Found by | Fix |
|---|---|---|
| Two voters grow to three. The leader and the new voter commit alone; the leader's old disk and the other voter are then unanimous in the old configuration. | Reasoning, then confirmed by the model (`NO_LEARNER_VOTE`) | Below three voters, a unanimous election needs the learners too. Learners get only committed entries, or one could hold the longest log and block every election. |
| **Three voters shrink to two.** A cut-off leader appends the change; the other two commit in a later term; one of them returns with an old disk, and is unanimous with the stale leader. | **The Spin model, after 28,329 states.** 16,000 random seeds had missed it, and so had the reasoning above. | The third voter first becomes *leaving*: out of the majority, still needed for unanimity (`NO_LEAVING_STEP`). |
| Two replaced nodes return empty, and are unanimous with one stale replica. | Reasoning | A majority of empty replicas decides nothing. |

Rejected: committing each change in both the old and the new configuration. After a restart of the
site nobody knows that the last change was committed, so a node removed long ago would be needed.

The first regression test for the shrink passed without the fix: its target reordered the voters, so
the stale leader appended the reordering and never the removal. Both tests now fail without their
fix.

Known limits: a disk image from a time with one voter revives that group, and a removed node that
loses its tombstone counts as a disk fault that has not ended.

## Failover

A long random timeout avoids split votes and costs its length in every failover. With pre-votes a
wrong suspicion costs nothing, so the timeout is a fixed 240 ms, a closed connection skips it, and
simultaneous pre-candidates yield by their order in the configuration.

A fixed timeout is wrong for cold JVMs on two cores. Adapting it to a peer's observed silences was
rejected, because one deliberate pause would slow the next failover. Each node instead measures how
late its own ticks are and tells its peers; stalls above 900 ms count as suspensions and are ignored.

| Measurement | Write pause |
|---|---|
| Simulated, kill (the bound that `FailoverTest` asserts) | under 50 ms |
| Simulated, pause (likewise) | under 350 ms |
| `bench crash --meters 500000 --rate 250000 --sites 1 --seconds 20`, high CPU priority, load average about 20 on 32 cores | 465 ms |
| The same at normal priority, load average about 40 | 806 ms |

Each real figure is one run, the longer pause of one kill and one SIGSTOP as the gateway saw it. The
second misses the 500 ms target; how much of it is the lengthened timeout was not measured.

[Timing](timing.md#failover) has the later measurements, and why the timeout is now 200 ms.

The whole-system simulator found one bug here: an owner that lost power and was back within 300 ms
won the election without knowing when it had last led, so one restart made every meter silent.
Joined voters now get the first chance.

## Memory and snapshots

Entries are never read back from disk. The leader tells its followers which index every member has,
and all drop the entries up to it, so in a healthy group entries die young. A member that is further
behind than 8 MiB gets a snapshot of the live state, which is about that size anyway.

## Can the checks fail?

Planted bugs, in 2,000 seeds of `RandomFaultTest` each:

| Planted bug | Failing seeds |
|---|---|
| Votes ignore the log | 338 |
| Proof without a quorum | 179 |
| Match index kept across a restart | 87 |
| No join barrier | 57 |
| Acknowledgement before the sync | 33 |
| No tombstone | 1 |
| No vote of learners below three voters | 0; the model and a scenario test find it |
| Commit by counting an entry of an earlier term | 0, because the term's first entry almost always travels in the same message; `CommitRuleTest` and the model find it |

The model's bounds are small: at most 4 nodes, 4 terms, 6 entries and 2 restarts, and not all at
once. Four nodes with four entries did not finish in 50 s (2.9M states, no violation). Removing the
tombstone gives no violation with three nodes and four entries. The shortest one needs six, so the
`REPLACEMENT` case starts with four of them committed: safe in 112,332 states, and a violation with
`NO_TOMBSTONE`.

The model at first found no violation with `COUNT_EARLIER_TERM` either. That was a gap in the model: a
leader could campaign again only after a restart, although the real one steps down when its quorum
is silent. With that step added, every safe case stays safe, in up to 61% more states.
