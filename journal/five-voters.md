# Five voters

## Problem

On 120 machines, two neighbouring nodes that were cut off left a region stale, and so did a restart beside a dead node. `bench faults`
reproduced the second with three voters: the restarted node was still not ready after 180 s, because an unjoined voter counts only
if all three take part. For the same reason a site could not resume from a power loss with one node absent.

## Options

All three were built. The first is the commit "Use three voters with immediate replacement", which replaces a node after one missed
status round; the next commit reverts it.

`bench steady --sites 1 --nodes-per-site 6`, 2M meters at 1M readings/s, all processes on one 8-core machine, three alternating runs:

| | Lag p50, ms | Lag p99, ms | Server cores | RSS, GiB |
|---|---|---|---|---|
| Three voters | 38, 40, 39 | 73, 79, 71 | 2.49, 2.66, 2.27 | 3.7 |
| Five, all get every round | 44, 44, 47 | 113, 136, 96 | 3.11, 3.20, 3.32 | 5.8 |
| Five, two delayed | 49, 47, 48 | 218, 96, 138 | 3.18, 2.98, 2.95 | 6.0 |

`bench faults --sites 1 --meters 500000`, one site's share of the fleet, one run each on two such machines. Longest stale time:

| Fault | Three voters | Five voters |
|---|---|---|
| Each fault of one node; a rolling restart | 0 | 0 |
| One rack of three | 0 | 0 |
| A dead node, and a restart 8 s later | 0 | 0 |
| Two neighbouring nodes at once | 0 if they share no group; otherwise until they return | 0 |
| Power loss, one node absent | Until that node returned | 8.4 s |

Five voters were chosen. They cost 23% more CPU, 60% more memory and 9 ms of median lag, and their p99 was up to three times
as high on this nearly saturated machine. But no speed of replacement helps a group that loses two of three at once. Every follower
still applied every entry in these runs. Delaying two voters saves 5% of the CPU.

## Placement

Nodes form disjoint sets of five, so that a node has four peers and a set can share its rounds. A spare joins all groups of a set.
A dead voter without a spare becomes a learner: five nodes then survive three deaths in turn. It keeps its log, which a
forced recovery may need.

## What five voters broke

- **Split votes.** Of three voters, a candidate needs its only rival's pre-vote. Of five it does not, so both can become candidates. One
  now concedes and gives its own vote to the other, which the Spin model allows. In 240 simulated failovers the longest pause is under
  60 ms after a crash, and under 300 ms after silence.
- **Forced recovery.** It relied on every quorum of restarted voters including the recovered one. Four of five do not. Found by reading.
  The command now refuses a group whose reachable replicas could elect, and warns when four are missing.
- **Collectors.** In a large site, one node reported for 16, and the next in order took over after a failure. A dead rack of consecutive
  names would have hidden live nodes for longer than the new 5 s timeout. Found by reading.
- **Relays** were three consecutive nodes, which can be one rack.

## Wrong guesses

- All leaders first preferred the same two followers, by name. Those had the longest logs, and one of them took 8 to 10 groups in a failover.
- A spare first received four snapshots at once. One run at 1M readings/s had a lag p99 of 876 ms during that. It is now two; the gain was not measured alone.
- The balancer moved owners within seconds of a failover, and each move showed in the p99. It now waits 30 s.

## The model

| Bounds: nodes, voters, terms, entries, restarts | Result |
|---|---|
| `5 5 2 3 1` | Safe, 13.2M states |
| `5 5 2 3 0 MEMBERSHIP`, `4 4 2 3 1 MEMBERSHIP`, with demotion | Safe, 0.9M and 2.6M |
| `5 5 2 4 2`, from a prefix with a paused rival | Safe, 0.5M; two leaders without the round rule |
| `5 5 2 3 1` with any three of five | Violation |

Five voters with both a membership change and a restart were not searched; `RandomFaultTest` covers them.
