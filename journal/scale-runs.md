# Runs on 12 and 120 machines

The figures are in [performance](../docs/performance.md#separate-machines). The 16-machine run came first, as the
rehearsal. `cluster init` of 2M meters took 11 s on 12 servers and 19 s on 120.

## Lag on 120 one-core machines misses 200 ms

The p99 was 388 and 524 ms, against 144 ms on 12 two-core machines, with no node's own process above 0.36 cores.
`top` on four servers during the second run:

| Share of the one core | Three servers | The fourth |
|---|---|---|
| The node's process | 15-18% | 34%, of which 19% in the optimizing compiler |
| The machine's network tunnel | 19-23% | 18% |
| The machine's agent | 11-16% | 12% |
| Stolen by the host | 1-7% | 25% |
| Idle | 29-53% | 1% |

A region waits for its slowest input, so one saturated machine in 120 sets the p99. Sites of 30 nodes also add a
hop of the relay grid on each side, and each hop can wait up to 20 ms for its frame budget. The two causes were not
separated, and nothing was tuned at this size. Next to try: a larger frame budget for high-priority rows, a
relay grid only above about 60 nodes, and two-core machines to remove the tunnel from the measurement.

At the end of the partition run the machines' own CPU meters, tunnels included, had a median of 95%, while the
nodes' processes used at most 0.26 cores. Redialling cut peers several times a second is the suspect.

## The long run

A planned hour was stopped after five minutes, when it showed [the collector's growth](round-pacing.md#collector).
The second ran 30 minutes with G1, beside builds that kept the load average between 30 and 60. It was correct, and
memory grew by 4%, but its lag (p99 1.8 s, 2% stale reads) measures that machine. No unflagged read lagged by more
than 946 ms. The full hour has not been run.

## Not run

1,000 machines with 20M meters, and the 2.5-fold catch-up load after a partition.
