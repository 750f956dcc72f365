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

A seeded test corrupts lines at random and checks that their neighbours are unchanged. The cost is an exception per
malformed row: 900,000 rows with an unbalanced quote took 5.6 s on a worker thread, well past the reply's deadline.

An empty surplus cell looks harmless, but `M1,7,1,234,` under `meter_id,timestamp_ms,power_w,voltage_mv` would save 1 W at
234 mV. Surplus cells are therefore accepted only after a required last column.

Of 112 variants of three sample files, as spreadsheets and people save them, none was misread by the readers. 37 were
rejected with their cause. One of those, `1.4E+01`, is exact, but cannot be told from a value that has lost digits.

## The deadline

Owners first got a fixed 1,200 ms, and the HTTP thread gave up 100 to 120 ms later. The first body with 480,000 new meters
took 1.97 s and listed the first events as `overloaded` with none saved: the node's answer missed that margin, so the
fallback reply had no results. The margin now grows by 0.5 µs per event and counts from an absolute deadline; this was not
timed again. That body needed three attempts, and later ones took 0.45 s.

Six such bodies at once gave two 200s and four immediate 503s, and the slowest GET beside them took 82 ms.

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
