# Queries

## Problem

Listing the missing meters took 2,000 pages of 1,000 meters, and every page failed while any site was down. Nothing recorded when an
outage or an overload had begun.

## Decisions

The alternatives were rejected on paper; none was built.

- **Scan on request.** An index of dark meters would cost work at each change of status, which peaks in the outage itself. A transformer's
  row already says whether its meters need reading, and the walk that rules use bounds each slice.
- **Start times are derived fields of the transformer.** Those already survive failover, snapshots and moves. A time per meter would have
  added 8 bytes to every reading's row. The meters' last readings alone do not date an outage, because a meter can keep reporting 0 V;
  the detection alone is 6 s late for silence. The query takes the earlier.
- **Missing meters are ordered by held power, not by time.** Owner time is converted to wall-clock time at each request and varies by a
  millisecond, and a whole batch shares one time, so a cursor on it would repeat or skip batches.
- **A region is answered through its `region_local` views.** Walking from the region's owner crosses between sites twice, sends thousands
  of addresses, and fails when that owner is cut off. For other views, the sites' own records of their links replace a missing owner.
- **Parents are looked up and cached, not published.** They change only with the topology, and a read must not wait for an owner, so the first
  waits at most 0.3 s and may get null.

## Measurements

Four sites of three nodes on one machine, with round trips of 30 to 80 ms, 2M meters and `load --rate 1000000`. 399,207 meters had sent a last
gasp: all under a tenth of the transformers, and every ninth elsewhere, so nearly every source row is read. Three windows of 15 s without
queries alternated with three in which one client sent queries without a pause. Lag is from posting a marker reading in site-a to reading it in
`region/R1` there, 400 to 1,000 times per window.

| Milliseconds: first, median, highest | 32 shared cores, load 21 to 42 | 8 saturated cores, load 14 |
|---|---|---|
| `outages` | 240, 89, 179 | 352, 142, 313 |
| `overloads` | 95, 87, 115 | 157, 127, 245 |
| `unreachable_transformers`, without matches | 94, 86, 97 | 209, 135, 272 |
| `missing_meters` | 141, 97, 117 | 207, 206, 388 |
| `missing_meters`, 1,000 per page | 121, 101, 144 | 395, 264, 518 |
| `missing_meters` of one region | 112, 91, 107 | 170, 142, 209 |
| `meters` with `search` | 136, 101, 118 | 312, 265, 471 |

| Lag in each window, ms | 32 shared cores | 8 saturated cores |
|---|---|---|
| Median without queries | 30, 30, 30 | 83, 101, 89 |
| Median with queries | 30, 30, 33 | 111, 127, 116 |
| p99 without queries | 50, 50, 51 | 322, 291, 270 |
| p99 with queries | 55, 50, 67 | 291, 289, 310 |

80 ms of each query is the longest round trip. A second run on the 32 cores began at a load of 95 from other work, and mostly measured that: medians of
95 to 125 ms, a slowest query of 441 ms, and a p99 lag of 374, 135, 63 ms without queries and 224, 115, 67 ms with them.

The two derived times and `dark_meter_count` lengthen a view's row by 24 bytes, and add three reads of it to each reading.
`PartitionBenchmark readings random 20000` could not resolve that on the shared machine: 121 to 257 ns before and 133 to 246 ns after, in
eight alternating runs.

The same test on 36f79052, on 32 cores without other work: medians of 91 to 129 ms, 300 ms for the very first query, 237 ms for the first of another
kind, and otherwise at most 190 ms. **The lag did change.** Its median was 38, 35, 32 ms without queries and 46, 40, 40 ms with them; its p99
was 66, 67, 53 ms and 114, 72, 128 ms. That was not profiled, and a console's lower rate of queries was not measured.

## With one leader per site

Scans no longer create a string per source, and a slice has 4,096 sources. But one loop now scans a whole site. The same test on 90193b5a:

| | 16 cores | 8 saturated cores, four machines |
|---|---|---|
| Median of a query of transformers, ms | 95 to 105 | 115 to 225 |
| Of all meters | 159 to 200 | 293 to 767 |
| Slowest query | 295 | 1,134 |
| Lag p99 without queries | 23, 23, 22 | 46 to 129 |
| With them | 137, 38, 42 | 67 to 387 |
| Answers that named a running site as unreachable | 1 of 189 | 12 of 595 |

The lag still changes. The incomplete answers were not traced. A follower has no state to scan, so the next option is to scan off the loop.
