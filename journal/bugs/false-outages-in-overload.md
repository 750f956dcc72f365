# An overloaded cluster recorded outages of meters that had supply

**Found by** `bench storm --meters 1000000 --variant recorded` on e5257a79, on a 32-core machine whose host withheld 3.5 to 5.6 cores. **Open, and not traced.**

**How it showed.** Two of three runs had a lag p99 of 24 and 10 s, and a wrong record. The third, with 1.6 s, was exact.

| Run | Record |
|---|---|
| 1 | One dark meter had no outage |
| 2 | 184 meters were wrong, and the log had 184 outages too many, so the reliability report was wrong too. M219315 never lost supply, and had an outage of 38,258 ms from second 63.5, of which 72 ms were unknown |

Three alternating runs of 0.3.0 were as overloaded. One lacked the outages of 811 meters, and none had a surplus, so **the false outages may be new**. The nodes' logs were not kept.

**Where to look.** This is a guess. 184 meters are about four transformers, and the run's changes took up to 42 s. A meter whose readings wait must be unreachable, not dark.
Two changes let a feed confirm while a moved meter's reading waits: [at the origin, and for sources in transit](../moving-feeds.md). If the destination counts such a meter as covered by a current feed, its silence becomes an outage.

**Test.** None. The simulator's `events` workload has not shown it.
