# The owner's work per reading

## Problem

Once followers only store, the owner's 200 ns per reading were most of the cost at capacity. The budget was 50.

## Method

`ApplyBenchmark counter N` applies batches of N readings to 20 partitions of 100,000 meters. The machines shared their hosts, and one build
took 61 to 137 ns on them within minutes. So the builds of a line ran at the same time on one core, unless it says "apart". The slower build
then finishes alone. Compare figures only within a line; runs are listed in the same order on both sides.

A C program that only reads and writes half of the rows gave the floor, in ns per row on three machines, with huge pages:

| Rows | Random order | Sorted, loaded singly | Sorted, streamed |
|---|---|---|---|
| 96 B | 24, 21, 16 | 28, 18, 15 | 17, 12, 11 |
| 64 B | 20, 22, 16 | 19, 19, 14 | 12, 12, 11 |

## What was kept

| Change | N | Without, ns | With, ns |
|---|---|---|---|
| All up to 3cb8a15d against e203530c, with that period's changes to duplicate detection and partial aggregates | 40,000 | 111, 173, 190 | **77, 75, 73** |
| | 500 | 916, 597, 737 | **436, 409, 446** |
| An order by view, computed when the batch is applied (3709277e). Without it each event also publishes a view | 40,000 | 287, 404, 432 | 77, 75, 73 |
| Small views are published during the batch, while their sources are cached (3709277e) | 40,000 | 84, 80, 77 | 77, 75, 73 |
| Constant strides and masks in a hidden class per pair of types (932da6e0) | 40,000 | 78.6, 77.3, 73.9 | 77.1, 75.0, 73.1 |
| Sorting one column at a time instead of gathering per stage (9bfae711) | 40,000 | 116, 156, 152 | 100, 132, 142 |
| Immutable rows instead of cursors; links loaded ahead (b410bc0f) | 500 | 857, 818, 655 | 462, 442, 464 |
| 16 dirty views at a time; parents loaded ahead (3979183a) | 500 | 604, 515, 438, 449 | 534, 463, 379, 380 |
| Held sources use the constant masks (c2d76d12); every meter's clock falls behind | 20,000 | 485, 502, 403 | 472, 492, 368 |
| Clock records are loaded ahead (0524e966); the same clocks | 20,000 | 499, 528, 527 | 246, 250, 356 |

The constants gain only 1 to 3%. The hidden class also gives each pair of types its own call sites, which the grid does not need and nothing has measured.

Three changes have no measured gain of their own:

| Change | Why it was made | What is known |
|---|---|---|
| Columns for inherited extremes; rows compared in groups (e0ca4183) | Those scans were 5% of a profile of `bench steady`, whose markers keep raising a region's minimum | The microbenchmark has no such meter: 263 against 256 ns, one run |
| Widths in bits (3cb8a15d) | Each byte is sent and written on three nodes | 13.1 B instead of 18.0 for the load's ranges. Encoding takes 12.8, 14.8 and 15.8 ns instead of 12.4, 12.0 and 13.7, and applying 131, 136 and 119 instead of 131, 131 and 118. The saving in the kernel is an estimate, 10 ns |
| A lost feed's events stay in the engine's loop (c84b7956) | The first version made them rare events, and a backlog loses feeds | Not measured |

## What was rejected

| Idea | Measured |
|---|---|
| No sort, with views published after the batch (932da6e0) | Apart, it matched a sort that rewrote the batch and loaded rows singly: 167 and 146 ns against 158 and 144. Neither beat the old code's 169 and 108. The gain is in the stream, not in the order |
| Reading the next stage's rows a few lines per event | 155, 117 and 116 ns against 126, 99 and 102. It has now [failed twice](apply-loop.md#what-was-rejected) |
| Four streams at once | 130, 94 and 104 ns against the same |
| A saturated node asks for batches of up to 160 ms ("Let a saturated node ask for larger batches", removed by the next commit) | `bench capacity --sites 1` on 8 cores, alternating: 5.48, 4.25 and 4.73M readings per CPU-second against 4.70, 5.79 and 5.22M |
| Rows of 64 B | Not built. The floor allows 0 to 5 ns, and six fields leave 16 B for the view, status, feed, activity, version and sequence state |
| Plausibility decided when the batch is applied | Not built. A replay by another version of the application could then drop an acknowledged reading. The pass before logging now decodes only the fields, and takes 2 to 4% of the owner's work |

## Wrong guesses

- That staged loads would make random rows cost 10 ns. They cost 24 to 36.
- That one loop for the engine and the application is fastest. It had about 400 instructions, many of them spills. The two loops have about 85 and 210.
- That a reused cursor is free. Each reference that it stores passes G1's write barrier. That this caused b410bc0f's gain is an inference, since the commit also loads links ahead.
- That publishing a small view early is harmless. A row with a new feed was readable under its former proof (b0914c25), and a
  partial aggregate could lack members of its version (`PartialAggregateTest`).

## Counts

| For a reading in a large batch | Before | After |
|---|---|---|
| Rewrites of the batch before it is logged | 1 | 0; the sorted copy is a buffer of the thread |
| Columns decoded before logging | All 7, and the handles again | 3 |
| Arrays allocated per batch for its order and results | 2 | 0 |
| Timers | 0 | 0 |

The number of files rose by nine: `BatchSorter` and `ViewCursor` gave way to eleven.

## What is left

The budget is missed on these machines. In a node's profile at capacity, the owner's work divides into streaming rows (16%), the application's
loop (17%), sorting (16%), publishing views (20%), rescans of extremes (10%), and 7% each for the engine's loop, decoding and rare events.
A reading in a batch of 500 touches an estimated 15 cache lines, few of which are cached: 6.5 for its view, 3 for rescans and 2.5 for its row.
