# Where unsealed readings live, and when a segment counts

**Problem.** A new owner must find every saved reading. Followers do not apply their entries: they keep the log since the last checkpoint, about 3 s,
and a restart also drops everything before the last checkpoint. The first design kept recent readings in the log and indexed them in memory, so a new
owner would have had no readings between the last seal and the last checkpoint. The options below were reasoned, not built, unless they have figures.

## Unsealed readings

| Option | Result |
|---|---|
| Keep the log back to the last seal | Recovery, snapshot transfer, standby copies, backups, seeds and application activation would each need a second range of entries beside the state |
| Every follower records batches as they commit | The same paths still lose them, and old entries have no verdicts without applying |
| **The unsealed batches are part of the state** | Every one of those paths carries them unchanged, and replay samples compare them. Chosen |

The price is that a checkpoint repeats them, at 12 B per reading. A periodic checkpoint therefore waits until they are under a third of the last seal.
A first version allowed 500 ms after a seal, which partitions that seal together for a standby can miss.

Recording is one copy of the batch's bytes. The per-source chain is built by the first look-up that needs it, on the search thread. In a profile at 200,000
readings/s, recording had 6 of the event loop's 658 busy samples.

Batches have their own numbers, so segments do not depend on how a new epoch or a forced recovery numbers its log.

## Durability

| Option | Result |
|---|---|
| Log the seal, and let followers fetch afterwards | A checkpoint follows the seal within milliseconds. From then on only the owner's disk has the readings |
| Put the segment's bytes in the log | A restart skips to the last checkpoint, and so past chunks whose file was not yet written |
| **Copy to a majority, then log** | A segment is as safe as an entry, with no change to recovery. Chosen |

A replica outside that majority could still drop readings that it has in no other form. It therefore applies such a seal instead of deferring it, skips to
no checkpoint, and seals the same bytes itself. That is possible because a segment's bytes depend only on its rows. One window remains: a replica that
restarts between receiving a later checkpoint and finishing that seal must fetch the file.

Two attempts to test a lost segment failed because of this: with every copy corrupted, a follower that had not yet seen the commit, and then a restarted one, rebuilt the file from its log.

Membership changes could lose old segments, since a new voter needs none to vote. A working voter is now removed only after the remaining ones have everything.

## Deleted ranges

The design had them in checkpoints. Ranges split at each missing reading, and the load generator's meters without sequences skip 0.5%. After four minutes
the ranges of one of four partitions, with 500,000 meters in all, already took 550 KB, to be repeated every few seconds and rebuilt on the event loop. They are one more
segment instead, which an expiry rewrites in the background. Look-ups already run there.

## The size limit

The smallest limit among the voters would let one full disk erase every replica's history, so a majority decides, and a node at its own limit evicts its copies.
The first threshold was 85%, and tiny limits still allowed merges of 4 KiB. In a test with 20,000 bytes, one merge's output pushed all replicas over the limit, each
evicted the same segment, and it was lost. The threshold is now 80%, and a merge takes at most an eighth. A small node also fetched again what it had just evicted.

A margin was not enough. With a limit of 1 MiB one seal crossed it on every voter, as a lowered limit does, and new readings in the lost range got `expired`. A node now evicts only
once its excess has not fallen for 30 s, or when the disk itself runs short.

## Wrong clocks

A descriptor has four timestamp ranges, so that one unset clock does not cover 56 years. A few clocks that are days or years ahead still make every old segment overlap
the present, and each late reading would search a week. The state therefore has one bit per source that was ever 2 minutes ahead; all others stop at segments saved before
their timestamp. A table of outlying series in each file would also help those sources and old backfill. It is not built.
