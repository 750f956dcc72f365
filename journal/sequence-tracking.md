# Exactly-once detection

## Problem

Every replica must decide whether (source, generation, sequence) is new. Most HTTP users send no sequence, so each reading
leaves a gap. Sixteen recent and sixteen longest gaps as pairs of longs are 512 B per meter, 256 MB for the 500,000 meters
of a node, which is half of its memory budget.

## Options

Only the last one was built.

| Option | Verdict |
|---|---|
| A bitmap below the highest sequence | Useless for timestamps: 2,000 bits per reading. |
| Fixed arrays of 32 gaps | 512 B per meter, and a search for the shortest gap at every reading. |
| Varint-coded gaps in a block, appended, compacted when full | Two bytes per reading at a 2 s interval; 192 B per meter. |

The next-in-order case compares two values of the source's row and touches nothing else. The range below the first sequence
is an ordinary gap after an imaginary sequence -1, so backfill needs no special case.

## Beyond the 16 + 16 rule

- Ascending backfill splits the outage's gap at every reading, and the pieces are neither recent nor long. A retry of that
  backfill would be `expired` although it was just saved. Compaction also keeps the 16 gaps around the latest late event.
- One request with 1,000 timestamps of one meter, retried, has the same problem. Blocks double up to 3 KiB while a budget of
  4 MiB per partition lasts. The busiest meters fill their blocks first and so get it, without any rate tracking.
- A single "expired below" bound would expire duplicates that are still decidable. Each run has its own flag, and its two
  ends stay known.

## Measured

One thread, random meter order, 500,000 meters, on a machine that other work loaded to about a third; three rounds each.

| | ns per event | Snapshot per meter |
|---|---|---|
| Dense sequences (the cache misses of the rows) | 62-85 | 2 B |
| Jittered timestamps | 166-186 | 174-227 B, budget included |
| A late event into a full block | 1,410 | |

A late event decodes and encodes the whole block. Splicing it in place is the next step if backfill with timestamps becomes
the bottleneck. The slowest pass over all meters took 2,700 ns per event, early in the run, while the blocks were allocated.

## Bugs found

The whole-system simulator found that a block of length zero was exported as "no block" and then written anyway, which
misaligned the snapshot. The property test against a set had missed it.
