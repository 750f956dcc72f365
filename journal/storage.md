# Storage: one log per node

## Problem

A node hosts about six groups and commits hundreds of times a second. The budget is 2 cores for 12
nodes, so the CPU of one commit matters more than its bytes. Recovery must also survive torn writes,
flipped bits and missing files without ever returning a wrong log.

## The cost of a commit

One thread, ext4 on a shared virtual disk, 1,000 commits of 3 KB or 250 of 64 KB, three alternating
rounds, while other jobs used the machine. CPU is the writing thread's, in microseconds.

| Write and sync | 3 KB: CPU | 3 KB: latency | 64 KB: CPU | 64 KB: latency |
|---|---|---|---|---|
| Append to a growing file | 90-158 | 207-326 | 123-143 | 315-334 |
| Overwrite a zero-filled file (chosen) | 40-49 | 99-119 | 51-60 | 121-146 |
| The same with `O_DIRECT` and fdatasync | 29-34 | 94-102 | 39-40 | 107-110 |
| The same with `O_DIRECT` and `O_DSYNC` | 27-34 | 90-100 | 36-38 | 102-105 |

Preallocation halves the cost, so segments are zero-filled or recycled in the background. `O_DIRECT`
would save about 15 more. It is not built: it needs block alignment, a fallback for file systems
that refuse it, and a rewrite of the last confirmed block with each commit.

## Decisions

- **Jobs instead of asynchronous calls.** `Disk` runs a job of blocking operations on a queue's
  thread. A commit is then two thread wake-ups, and checksums are computed off the event loop. The
  simulated disk records a job's operations and applies them over time, so a crash can split it.
- **A salt instead of the segment number in each batch.** Both reject a recycled file's old batches.
  Only the salt also rejects a batch that a client forged inside an event payload.
- **Each entry names its predecessor's term.** The first idea was to stop at the first damaged batch.
  That discards every group's later entries and leaves metadata older than the snapshots. With the
  predecessor's term, recovery reads everything intact and accepts what links up. The same field
  decides whether entries continue an installed snapshot, with no marker record.
- **Any segment can be released, not only the oldest.** Otherwise one group without a quorum, which
  can never snapshot, would retain the whole log of the others.
- **Recovery rewrites the last batch.** After a failed fsync, Linux keeps the page in its cache and
  marks it clean. A restarted node would read it, sync nothing, and confirm data that is not on disk.

## What the crash test found

The first recovery treated an entry at or below the snapshot as a truncation. Seed 28 of
`WriteAheadLogTest` lost synced entries with it. Records that one recovery skips after damage stay on
disk, a later snapshot moves above them, and the next recovery then took them for a truncation.
Such records are now ignored, and 20,000 seeds of 20 crashes each pass (`-Dseeds=20000`).
