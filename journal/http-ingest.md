# HTTP ingest and reads

HTTP must isolate one bad row, answer within 1.5 s and never stall the node's one event loop. The targets are 500,000
readings per server CPU-second for CSV, 250,000 for JSON, and a GET p99 of 5 ms.

All figures are from a shared 32-core AMD EPYC machine with a load average of 27 to 50, so they are upper bounds on cost.

## One malformed row

| Option | Outcome |
|---|---|
| One FastCSV parser per body | Rejected after reading its source: an unbalanced quote absorbs the following rows up to the next quote, and the parser cannot resume after an error |
| One parser per line, no line breaks in cells | Isolates rows, but refuses a spreadsheet's multi-line notes |
| Per line, joining lines only in an extra column and only if the enclosed text cannot be a row | Chosen. Lines without a quote skip the parser |

A seeded test corrupts lines at random and checks that their neighbours are unchanged. The first version paid an exception per
malformed row, and missed the reply's deadline. Seconds from the end of a body with 1,000,000 bad rows to the reply's head and
end, on a cold node of a 12-node cluster, one run each:

| Rows | Before | After | Change |
|---|---|---|---|
| CSV, unbalanced quote | 5.61; 6.50 | 0.43; 1.00 | A scan finds cells and malformed quotes. FastCSV only unescapes, and is the test's oracle |
| CSV, text for a number | 1.00; 1.76 | 0.90; 1.57 | No stream in the message |
| JSON Lines, truncated | 6.03; 6.81 | 0.45; 1.17 | After 1,000 syntax errors, a check without exceptions precedes Jackson |
| CSV sent as JSON Lines | 6.54; 7.37 | 0.41; 0.98 | The same |
| JSON, a fraction | 2.13; 2.90 | 0.46; 1.11 | No exception for an inexact number |

Leaving out the message after 10,000 rejections cut these replies from 134 to 72 MiB. A 400 above some number of bad rows would
have been simpler, but lets bad rows block good ones.

An empty surplus cell looks harmless, but `M1,7,1,234,` under `meter_id,timestamp_ms,power_w,voltage_mv` would save 1 W at
234 mV. Surplus cells are therefore accepted only after a required last column.

Of 112 variants of three sample files, as spreadsheets and people save them, none was misread by the readers. 37 were
rejected with their cause. One of those, `1.4E+01`, is exact, but cannot be told from a value that has lost digits.

## The deadline

Owners first got a fixed 1,200 ms, and the HTTP thread gave up 100 to 120 ms later. The first body with 480,000 new meters
took 1.97 s and listed the first events as `overloaded` with none saved: the node's answer missed that margin, so the
fallback reply had no results. Six such bodies at once gave two 200s and four immediate 503s, and the slowest GET beside them
took 82 ms.

A margin of 0.5 µs per event then left a body of 1,000,000 readings half a second, whether or not they were acknowledged, while
small bodies had only 80 ms of slack: the fault checker saw them answered after up to 2.4 s. Owners now get 1.1 s, less 0.4 µs
for each event that is still unacknowledged, and the HTTP thread answers by itself 200 ms later.

Bodies of 16 MiB on a cold 12-node cluster with 1,000,000 meters; seconds to the reply's end, one run each:

| Body | Before | After |
|---|---|---|
| CSV, 648,000 new meters | 1.55 | 1.27, and 200 at the sixth attempt |
| JSON; JSON Lines, 263,000 new meters | 1.44; 1.49 | 1.31; 1.24 |
| CSV, 704,000 unknown meters | 1.60 | 1.27 |
| CSV, 702,000 new meters, two sites cut off | 1.62 | 1.19 |

Resending showed three ways to make no progress:

| Cause | Change | Its effect |
|---|---|---|
| Look-ups that finished after the deadline were dropped | They enter the cache | Not timed by itself |
| 131,072 look-ups in a cut site blocked the events behind them for 900 ms | Events are taken while their look-ups can start | Of 702,000 mostly cached meters, 46,938 were never offered; now none |
| The second round for unknown ids queued behind new first rounds | It passes the queue | The second attempt rejects 78,000 to 143,000, not 53,000 |

Unknown ids were at first not cached, because a topology change may add them, so a body with more of them than one request can
look up never finished if it was resent whole. A cache with a time limit, or one that is cleared when the node's map changes,
would reject a new meter's reading at a node whose map lags, and a gateway drops rejected readings. The cache therefore holds
the topology versions that the catalogs confirmed, and a request uses it only once its own first look-up has returned the same
versions. Until then it starts only one batch of look-ups for cached ids, so that they do not use up its time.

## Overload

45 clients posted bodies of 60,000 readings without pause to three nodes of that cluster, for 20 s. 3.25M readings/s were saved
and 113 of 1,164 requests got `retry`. None of 346 reads of a region was stale (age: median 452 ms, maximum 999). Replies took
0.70 s at the median, but 1.61 s at p99 and 1.97 s at most, counted from the client's last write. A repeat had a p99 of
1.36 s and 2 of 342 reads stale. Its 3 late replies of 1,112 (up to 1.61 s) all came from one cold node in the first 2 s.

The three nodes reached 1.4 to 1.9 GB of RSS with G1 and no heap limit. That is garbage: under `-Xmx700m` and the serial
collector, a like run completed with at most 276 MiB live and 908 MiB of RSS, but with full collections, and 12 of 288 reads stale.
With G1 and `-XX:GCTimeRatio=2`, the two nodes that got no 16 MiB body stayed at 950 MB, and the slowest reply took 1.88 s.

## The cold first request

We expected the parser and Vert.x to need a warm-up. The first POST of 32,511 readings to a new 12-node cluster returned
200 in 0.89 and 0.91 s, and the next in 0.2 s. Its CPU, by thread:

| Threads | ms |
|---|---|
| C2 compilers | 2,729 |
| Event loops of the 12 nodes: look-up, replication, apply | 1,946 |
| C1 compilers | 888 |
| HTTP thread and parser | 105 |

A warm-up of the HTTP code could save 2%, so there is none. With all 12 nodes on two cores that other jobs also used, the
first three attempts got 503. Only compiled code or profiles from an earlier run would change that.

## Cost per reading

Parsing into the router's buffer, in thread CPU time, for bodies of 5,000 readings with six fields, in three alternating rounds:

| Format | Growing the buffer | Sizing it once | Allocation per reading |
|---|---|---|---|
| CSV | 361, 419, 418 ns | 395, 406, 399 ns | 419 to 273 B |
| JSON | 644, 642, 393 ns | 631, 613, 352 ns | 308 to 162 B |
| JSON Lines | 782, 952, 1,098 ns | 763, 929, 1,111 ns | 1,087 to 941 B |

Sizing the buffer gains no measurable time. It stays because a 16 MiB body no longer leaves its outgrown arrays in the old generation.

`bench http --sites 1 --gateways-per-site 3` and `http-json`, with 2M meters and 1M readings/s offered. Every run was correct,
and none kept up:

| Run | Readings/s | Per CPU-second | GET p50; p99 | Largest RSS |
|---|---|---|---|---|
| CSV | 188,000 | 80,000 | 2.8; 21 ms | 1,446 MiB |
| JSON | 673,000 | 215,000 | 2.4; 16 ms | 1,460 MiB |
| CSV, at raised CPU priority | 761,000 | 232,000 | 2.0; 9.2 ms | 1,216 MiB |

All three targets were missed. In the last run the event loops took 72% of the CPU, mostly to apply readings and evaluate
views on three replicas. The parser took 10%, and the HTTP threads 7%. HTTP's own 0.7 µs per reading fits the 2 µs budget
and the loops' 2.9 µs does not, so a faster parser could not reach the target. The first run's collapse was not explained.

The benchmark reads 200 views per second with the JDK's client and counts from the scheduled time. `wrk` with four
connections on a cached region measured 41,000 GETs per second, a median of 82 µs and a p99 of 1.5 ms.

## The router's share

The same benchmark after the engine's speed-ups, one 10 s run each at raised priority, on the loaded machine. Every run was
correct. Differences below about 10% are noise.

| Step | Per CPU-second | GET p99 | Largest RSS | Its own effect |
|---|---|---|---|---|
| CSV, before | 303,000 | 13.6 ms | 1,450 MiB | |
| Id look-ups in stages of 64 | 352,000 | 16.5 ms | 1,442 MiB | Look-up and offer fell from 8.9% of the profile to 4.9%, so only part of this gain is theirs |
| Reused event buffers and batch columns | 343,000 | 16.0 ms | 1,144 MiB | No CPU gain; 300 MiB less garbage in the old generation |
| G1, and a warm-up of 25 s, not 12 | 312,000 | 7.1 ms | 1,055 MiB | The backlog of the first look-ups is gone (lag p99 205 ms), so bodies are smaller |
| JSON, as the last row | 293,000 | 7.4 ms | 1,156 MiB | |

JSON meets its target; CSV and the GET p99 do not. Of 3.2 cores for CSV, the loops take 1.95, the parser 0.41, the compiler
0.30 and the HTTP threads 0.21. Without parser and HTTP threads the figure would be about 390,000, so the rest must come from
the engine. Parsing bytes without a string per line is untried: it could save part of the 0.41, and makes the young collections
rarer, which we suspect of setting the GET p99. Each node here holds all 2M meters, four times what the 512 MiB target assumes;
about 400 MiB are live.

## Rows without strings

Thread CPU time per reading for bodies of 5,000 readings, in three alternating runs on the loaded machine:

| Parser | ns | Allocation |
|---|---|---|
| A string per line and per id | 527, 591, 514 | 183 B |
| Lines and cells as ranges of one `char[]`; an ASCII id is copied as bytes | 282, 316, 199 | 6 B |
| A cell of digits is delimited and converted in one pass | 248, 250, 147 | 6 B |

The JDK still decodes UTF-8, and FastCSV still unescapes. 66 variants of a sample gave the same results before and after.
The body is also copied once less, which was not timed by itself. [Gains](gains.md) has the parser's commit against its parent.

`bench http --sites 1 --gateways-per-site 3 --seconds 15`, three alternating runs on an idle machine. The second commit also has
the engine and link changes of the same day, so the gain is not the parser's alone.

| Commit | Per CPU-second | GET p50 | GET p99 |
|---|---|---|---|
| be12683 | 333,000 (327,000-338,000) | 1.5 ms | 9.2 ms (7.8-9.9) |
| 7211495 | 384,000 (372,000-394,000) | 1.4 ms | 8.6 ms (7.7-9.2) |

We had expected rarer collections to fix the GET p99, and they did not. The live data is always above G1's marking threshold, so
every fourth collection starts a marking cycle, and the pauses take 12 to 40 ms on the loaded machine. The benchmark also read all
nodes from one blocking loop, which charged each node's pause to the reads of the other two; it now has one reader per node, so
later GET figures are not comparable with these.

At 7211495 the loops take 50% of the CPU, the C2 compiler 13%, the parser 10%, the HTTP threads 10% and marking 5%. Looking ids up
is about 5%, so a table with two cache misses in place of four was not built.

## Timing every interface

A small and a large grid with UUIDs as ids showed three gaps. All figures are from the loaded machine.

| Gap | Change | Result |
|---|---|---|
| An MQTT backlog did not drain | See [Library audit](library-audit.md) | The worst gap; fixed |
| `get` used over 3 s of CPU | Only the named subcommand's parser is built, and short commands run without C2 | Three alternating runs: 3.4-3.7 to 1.4-1.5 s of CPU, and 1.6-2.7 to 0.9-1.4 s. Leaving out C2 alone halves the CPU, and saves no time when cores are free |
| | A class-data archive; an AOT cache | 1.6 s and 0.9-1.3 s against 1.9 s in another trial. Not kept: each needs a writable cache of 19 or 37 MB, and a first run of 4 or 7 s |
| `ingest` of 1,200,000 new ids takes 6 to 13 s | Several windows in flight (7b10da4) | No gain: 13.0-13.5 against 12.6-13.4 s, and later 6.1-8.0 against 5.9-8.3 s. Reverted |

We had guessed that `ingest` waits for round trips, but it took as long with none. Its time is CPU for look-ups: about 4 µs per id
on the client's loop, and 2 µs on one node of every site, because each site is asked for every id.

Before the receiver changed, one source with 100,000 meters on one site read 345,000 readings/s from Kafka, and from mosquitto
15,000 with one reading per message and 458,000 with 100.

## The worst gaps

Three sites of three nodes with 1,200,000 UUIDs, on one 8-core virtual machine with the client and the broker. Old and new
builds alternated. The hosts' speed drifted by up to a factor of two within minutes, so small differences prove little.

| Change | Measure | Before | After |
|---|---|---|---|
| The MQTT window is announced (7a4c76a) | A backlog of 200,000 from mosquitto 2.0.20 | 54,000, 56,000 and 56,000 saved after 60 s | 6.1, 6.3, 6.3 s |
| | The same from 2.0.11, one run on 4 cores | 188,000 saved after 60 s | 8.5 s, with 162,000 duplicates |
| A page compares ids as bytes (544b953) | Seconds per page of 1,000 meters, over 30 pages | 0.46, 0.45, 0.45 | 0.33, 0.40, 0.38 |
| Readers share one layout (57ee9ea) | A Kafka backlog of 1,200,000, seconds | 12.8, 13.2, 12.6 | 7.9, 12.8, 12.4: no gain shown |
| | The source's CPU seconds | 31.9, 30.3, 31.0 | 19.5, 29.4, 29.6 |
| Ids are hashed eight bytes at a time (42beb28) | Nanoseconds per cached UUID, in a loop of its own | 278, 273, 270 | 176, 177, 235 |
| | The same for ids such as `M1234567` | 153, 121, 159 | 137, 148, 113: no gain |
| A site search hashes an id once, not once per partition (fbcae80) | Python's first post of all meters, seconds | 18.9, 18.5, 17.7 | 17.4, 16.7, 17.8 |
| A large body is counted in arrays (2377713) | TypeScript's post of cached meters | 8.7, 9.7, 9.9 | 6.2, 7.3, 6.9 |
| That, ids encoded once for all sites (2a312c1), and waiting look-ups counted in groups (e957163) | Python's first post | 21.2, 18.9, 22.1 | 16.0, 15.9, 15.8 |
| The last two | `ingest`, median and range of seven | 10.7 (4.7-14.1) | 9.4 (5.3-10.9) |
| Three windows in flight (6991fec) | The same | 9.4 (5.3-10.9) | 8.4 (6.7-9.1) |

2a312c1 and e957163 were timed together here; singly they are within the noise ([Gains](gains.md)). In a profile before them, encoding took 16% of the client's loop and counting 7%.
The TypeScript runs had all three commits, but cached ids do not reach those two.

**The MQTT gap was larger than the first table showed.** That broker had `max_inflight_messages 2000`, and its 11 s were
2,000 messages per round trip. With mosquitto's default of 20, the source read 900 messages a second. We had believed that the
window was 65,535, but the library omits a receive maximum that equals the protocol's default, and mosquitto then applies its own.
The source now announces 65,534. mosquitto 2.0.11 exceeds any window at the first acknowledgement, so a source that sees that
stops announcing one. A scripted broker tests both, and the reconnect with a full window. Without the announcement, without the
wait before the reconnect, or with an inbox that blocks, a test fails.

**Sizing the buffer cost more than parsing.** For bodies over 4 MiB, counting `{` through `Buffer.getByte` took 15% of the
receiving node's samples and Jackson 13%. The benchmark's bodies are smaller, so only Python's JSON, with its spaces, showed it.

**Windows in flight** had been reverted as useless. In seven more pairs before the look-up changes they gave 7.4 (6.4-9.2) against
8.4 s (7.4-9.2), so the first trial had only shown that its machine had no idle core.

A page still compares every id. A sorted index would have to be built on the event loop, or be kept up by every replica for a rare
request, and a page of transformers, which has a fortieth of the ids, takes nearly as long.

| Tried without a gain | Result |
|---|---|
| `ingest` with C1 alone; with `-Xmn1g` | 9.2-10.5 s; 4.4-9.9 s, against 5.2-8.2 s |
| Finding line ends with `String.indexOf` | 168-178 against 174-229 ns per row at best, no gain at the median, and a string per buffer |
| Copying an ASCII id out of Jackson's string without the checks | 539-978 against 442-559 ns per event at best |
| Keeping the prefetch's candidate, to spare the second hash | Up to 100 ns per UUID, and nothing for short ids; not worth two more arrays |
| Transparent huge pages in `bench http` | 360,000 against 347,000 readings per CPU-second, one run each |

What remains of a first write is 3 to 4 µs per id on the one loop of the client or the receiving node, mostly cache misses in the
maps of waiting and known ids, and two round trips per body. A quarter of a short-lived source's CPU is the optimizing compiler.
116 variants of three sample files gave the same output before and after these changes.

## A page that skipped meters

`verify cluster` on 16 machines found a page with status 200 that lacked two meters, during a split. Any replica could answer a
listing, so an id could be gone from its old partition and not yet in a lagging replica of the new one. A page claims that no id
lies between its ids, so it now takes the path that confirms an unknown id: proven owners at a stable topology version.

That alone leaves a race between sites: one answers before a move and the other after it. Each site's version must therefore equal
the one that the asking node knew before the round, and an outdated map costs a second round. The price is a 503 while a topology
changes or a partition has no owner. `ListingTest` lists from every node each 10 ms during a split and a move between sites. Both
cases fail on the old code. No test reaches the race between sites.

## Late replies of a cold node

`verify cluster --tls` saw a restarted node answer after 1.54 s, and after up to 2.15 s before it was ready. We had rejected a
warm-up because it saves little CPU, but that CPU lies outside the owners' timeout: class loading for TLS, HTTP, the parser and
the reply. A node now posts one body per format to a temporary server before it listens (65a24fc).

With 12 nodes and 8 busy loops on 8 cores and one site frozen, the first POST of 15,000 readings after a site's restart took 1.88,
1.74 and 1.68 s, connection included, and now takes 1.22, 1.54 and 1.35 s. The time until the port opens stayed within its range
of 8.5 to 10.3 s. About 50 classes still load on the HTTP thread, so a machine without an idle core can still miss 1.5 s.

The warm-up may cost throughput in the first minute. `bench http --sites 1 --gateways-per-site 3 --rate 1400000 --seconds 15
--warm-up-seconds 25` at 1baa938, alternating with the same build without it, in thousands of readings per CPU-second:

| Machine | With | Without |
|---|---|---|
| One | 333, 479, 361, 393, 419 | 492, 484, 517, 466, 468 |
| Another | 434, 381 | 374, 406 |

On the first, the compiler used 0.29 to 0.45 cores against 0.30 to 0.33, so the samples' profiles may cause recompilation. That was
not confirmed, and the second machine shows no difference. The warm-up stays, because the reply's deadline is a promise.

## Why CSV and the GET p99 stay missed

`bench http --sites 1 --gateways-per-site 3 --seconds 20 --warm-up-seconds 45` on an 8-core virtual machine that also runs the load
generator and loses about 4% of its time to its host, three runs of 6991fec alternating with two of b2aac48:

| Commit | Per CPU-second | GET p99, ms | Lag p99, ms |
|---|---|---|---|
| b2aac48 | 339,000, 345,000 | 8.3, 8.0 | 258, 207 |
| 6991fec | 349,000, 346,000, 342,000 | 6.9, 6.5, 7.2 | 1,668, 2,083, 266 |
| 6991fec, JSON, on another machine | 296,000, 314,000, 255,000 | 8.4, 8.3, 15.7 | 14,600 and more; 0.76M to 0.93M readings/s |

There is no gain per CPU-second, and the lower GET p99 is the change of method below. A profile of 6991fec:

| Share of the nodes' CPU | % |
|---|---|
| Applying readings and inputs on three replicas, and publishing views | 29 |
| Links, frames, sockets and the rest of the event loops | 23 |
| The router: id look-up, batching and encoding | 10 |
| The CSV reader | 12 |
| The HTTP threads | 8 |
| The optimizing compiler | 9 |
| Log and snapshot threads | 8 |

The target needs 30% less. The reader and the HTTP threads together are 20%, so free parsing would not reach it. After a warm-up of
150 s, b2aac48 had half the compiler's share and 364,000 per CPU-second. A GET costs about 0.5 ms of CPU, because at 67 per second
and node its code is not compiled and not in the processor's cache.

**The large lags are a backlog from the warm-up.** A gateway has one request of at most 50,000 readings open, and on these machines
such a request takes 100 to 160 ms, so three gateways reach 0.9M to 1.5M readings/s at any commit. We suspected a regression, since
6991fec was 5 to 20% lower than b2aac48 in four pairs at that limit. In the next two pairs, bdd311f was 10 and 21% higher. A bisection
with one run per commit showed only noise.

**A quarter of the GET p99 was the benchmark's client.** A raw socket beside the benchmark measured 0.75 ms and a p99 of 3.1 and 4.1 ms,
while the JDK's `HttpClient` measured 1.6 ms and 6.8 and 5.5 ms. The readers now use a blocking connection on their own thread (96eb570).
Against the same server, that gave 5.5, 5.6 and 3.7 ms in place of 7.4, 7.1 and 7.0. It is no gain of the product. Of the rest, young
collections of 5 to 13 ms every 2.7 s cover 0.3% of the time. We take the remainder for waits for a core, but did not measure them.

## A benchmark whose gateway falls behind

`bench http-json --sites 1` has too few gateways for 1M readings/s. Six runs of 1baa938 in that state gave 68,000 to 194,000 readings per
CPU-second, and three of b2aac48 117,000 to 229,000, which looked like a regression. Three further tests did not confirm one:

| Test, one run each unless stated | b2aac48 | 1baa938 |
|---|---|---|
| A POST of 50,000 JSON readings to a warm node, ms; two runs | 69-82 | 78-89 |
| The same while 2M meters are first located | 514, then 408 | 364, then 330 |
| Readings of region R1 after 40 s of that benchmark | 2.2M | 2.6M |

In both builds the meters turned silent and returned in waves, and changes of status led the profile. A window of 8 s falls anywhere
in such a wave, which may explain the gap; that is not proven. The earlier figure of 291,000 had the same arguments, and its rate was not
checked. The documented figure now comes from three gateways at a rate that they sustain.
