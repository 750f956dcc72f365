# Verdicts without look-ups

**Problem.** The storm collapsed in its warm-up and stayed down. Overload causes resends, each resend needed a look-up, and each look-up decoded every batch that was applied
while it ran. That took 0.7 of a site's 10 cores, and made look-ups slower, which made them decode more. The owner also kept 96 B per meter, and copied every column of every reading into a ring.

All figures are single runs of one site on a shared machine, and only indicative.

| Option | Result |
|---|---|
| Keep the ring of decoded readings for 8 s | Reasoned: 56 B per reading, or over 200 B per meter |
| Keep only hashes | Reasoned: not exact |
| **A link of 4 B per reading, beside the encoded batch that history holds anyway** | A look-up catches up by walking its own sources. In the same storm the search thread fell from 0.87 to 0.39 cores, at a similar overload |
| **Read up to eight links on the loop** | A reading that was above the marks bounds all earlier keys, so the walk can end there. That replaces the short gap, and a steady load needs almost no look-up. Each step cost up to 1 µs, for a cache miss in each column, which was a third of an overloaded owner's loop |
| **Keep each key's step in its link, now 8 B** | The walk follows the mark back, and decodes only the candidate |
| **32 B per meter, and an extension for those that are not in order** | One loop without a call saves the usual reading |

## A backlog after a failover

A new owner has no gaps, and a gateway's batch has about one backlog reading per meter, so each would search every segment since the backlog began.

| Option | |
|---|---|
| Replicate the gap | Reasoned: adds work to applying, and a record to checkpoints and moves for each meter that was ever dark |
| Use the next timestamp that a look-up already finds | Reasoned: it reaches only 60 s, and nothing for sequences |
| **A third pass that finds the next stored key** | One look-up per meter. A gap of sequences holds only from the probe's timestamp on, because an older life of the counter may be in a segment that was not read |

The pass first read again what the others had read, and put each meter into the key cache. With a restoration that took 0.7 cores and 0.4 more in the collector. It now reads only further segments,
and a node caches up to 2,048 pages, because neighbouring meters restart together.

Shuffled backfill has no useful gap, so a meter seeks one at most every 30 s.

## Tests

`VerdictPropertyTest` fails 34 of 40 seeds if the first version of the walk ends at any lower key, and the simulator 158 of 200. Its partition never seals, so it passed with the third pass disabled;
`SegmentSearchTest` covers that. When the third pass began to skip segments, it also skipped those that an earlier pass could not read: 3 of 30 simulator seeds saved a reading twice after a takeover.
With the fix they pass, as do 150 more of `site-loss`.
No test fails without the gap's lowest timestamp.
