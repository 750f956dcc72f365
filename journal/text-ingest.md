# Text ingest and first writes

**Problem.** 0.1.0 saved 334,000 CSV or 249,000 JSON readings per CPU-second over HTTP, against 1M and 800,000 as targets. A process's
first write was two to five times slower than later ones, because it looked each id up in every site.

## Parsers

Nanoseconds per reading in the reader alone, in three alternating runs on a shared machine:

| Change | Before | After | |
|---|---|---|---|
| JSON: Jackson's name matcher, one run | 407 | 423 | Dropped |
| JSON: scan the bytes in place (c81d5d2c) | 492, 426, 512 | 197, 255, 242 | Kept |
| JSON Lines, the same commit | 612, 844, 599 | 179, 271, 250 | Kept |
| CSV: scan UTF-8 eight bytes at a time (1cc127f7) | 202, 169, 138 | 190, 176, 152 | Reverted in 5711e100 |

Jackson still unescapes strings. 67 CSV, 41 JSON and 45 JSON Lines variants of one file each gave the clean file's result or an error.

**Wrong guess.** The plan took parsing for the main cost of HTTP ingest. In a profile of `bench http --sites 1` on 05133f55, it was the
smallest part:

| Part | Share of the nodes' CPU |
|---|---|
| Applying and publishing | 25% |
| Wake-ups, sockets and syncs | 25% |
| JIT compiler | 14% |
| Vert.x | 11% |
| Router: id to handle, batches | 9% |
| CSV parser | 8% |

At 1M readings/s the target allows one core for everything, and the binary protocol alone takes 0.8 to 1.9. In total, HTTP ingest
has [not gained](data-path-totals.md). The prototype takes 550 ns, with a minimal HTTP server and no result per event.

## First writes

A router that has found a sixteenth of a range of 4,096 handles downloads the range's ids (2f911a25). A gateway with a few meters in each
range never does. The download needs the role `viewer`, because it reveals ids; an `ingest` token keeps using look-ups.

Seconds for 900,000 meters in random order, with the client, the broker and 3 sites of 3 nodes on one 8-core machine. The versions alternated.

| | 0.1.0 | New |
|---|---|---|
| `ingest`, without the download | 4.47, 4.74, 4.94 | 5.72, 5.74, 5.50 |
| `ingest`, with it, in the same series | | 4.16, 4.30, 3.74 |
| `ingest`, a later build | 5.03, 5.25, 5.85 | 3.96, 4.17, 4.70 |
| The same command with one reading | 1.69, 1.70, 1.97 | 1.67, 2.12, 2.04 |
| `source kafka`, with start-up | 6.12, 6.26, 7.79 | 5.52, 7.54, 6.68 |
| Java `send`, first | 2.93, 3.53, 3.71 | 2.65, 3.85, 3.32 |
| Java `send`, second | 1.50, 0.84, 0.80 | 1.53, 1.32, 1.77 |

Without start-up, `ingest` takes 0.58 to 0.69 of 0.1.0's time. Kafka and `send` have not gained, so the target of half is missed. The machine is
saturated during these seconds. The client spends 44% of its CPU in the JIT compiler, 29% in its event loop, 18% in the reader and 9% in
the collector: a run this short mostly executes unoptimized code.

## Many small feeds

`bench steady --feeds-per-gateway 500` has 2,000 interleaved feeds. Each sent a batch of a few readings to each partition every few
milliseconds, and a batch costs as much as dozens of readings, so the owners saturated. A longer fixed linger would have delayed every
cluster. Instead a node that gets over 20,000 batches/s tells its clients how long to fill one, up to 200 ms (da8e6b6a). Token queries
were also repeated once per feed in each owner search, which was quadratic (39050717). With both, and cheaper regrouping of feeds in the
owner, one run on a busy machine saved all of 1M readings/s at a lag p99 of 336 ms, with no stale read. The three were not timed separately.

2,000 separate clients were not measured: 100 of them and 12 nodes on one 8-core machine already failed to connect in time.
