# The storm on 120 separate servers

## The question

On 32 cores the full `bench storm` leaves under three cores idle: the servers use 20, and the generator 9. It collapses in its warm-up, and one machine cannot tell whether the design or the shared cores cause that.
120 nodes on those cores are correct at 1M readings/s, with a lag p99 of 549 ms, but they queue for the same cores too.

**Do 120 two-core servers, the user's deployment, stay fresh in the steady load and in the storm, with real power loss and a split of two sites against two?**
A smaller cluster cannot answer it, because placement spreads owners by the number of servers, and the cost of links grows with it.

## Method

120 servers of 2 cores with TLS, in 4 sites that are 30 to 80 ms apart, and 16 generators of 4 cores. The machines were virtual: their hosts took 10 to 50% of the CPU time from busy ones, and the
network's tunnel cost a busy server about 0.8 cores. Each figure is one run.

## Five nodes per site are too few

Commit 72944921 used one replica set per site, with five owners. The other 25 servers of each site held no replica.

| | One set per site | One per 100,000 meters, with e7e3ae70 |
|---|---|---|
| `bench steady --sequences mixed --subscribers 1000`: lag p99 | 820 to 887 ms, by shard | 414 ms |
| Stale reads | 0.4% | None |
| Server cores; the busiest node's; its RSS | 18.0; 0.76; 1,055 MiB | 35.8; 0.58; 406 MiB |
| `bench storm`, with power losses | Collapsed in the warm-up. Most partitions had no owner at the end | Every view was exact at the end, and 98% of the backlog was saved in time |

In the first storm the five nodes had under 15% of idle CPU before the window began. Every member of a set logs, stores and seals all of the set's readings, so counting owners had sized only a part of the work.
The second column also has the fix of two loops that sustained an overload, so the storm's gain is not the placement's alone.

**`cluster init` now uses one set per 128,000 sources.** That doubles the CPU of the whole fleet, because rounds, heartbeats and links cost the same on a node with few meters. It also makes 120 nodes too many for one 32-core machine.
The user's servers are otherwise idle, so the fleet decided.

The second storm still had 50% stale reads, a lag p99 of 5.2 s, and topology changes of 14 to 65 s. Stalls of the virtual machines for over 200 ms caused about 900 elections.
It ran after `bench steady` on the same cluster, and its regions were stale from the first second, probably because the buffering meters still belonged to that run's feeds.

## The release

The storm's figures above are confounded by the earlier run's feeds, and a busy node has since been found to accept one connection per cycle. The full storm still saturates 32 cores.
**The remaining question is whether the released code stays fresh in a storm on a new cluster of 120 servers, and in the steady load with power losses and a split.**

Commit 7f95a828, with 90 of the servers holding partitions. [Performance](../docs/performance.md#120-separate-servers) has the figures.

- In the steady load no region turned stale at any of three power losses; 0.2.0 was stale for 2 to 5 s each time. The lag stayed far from its target.
- The storm did not collapse, saved its whole backlog in time and sent the right commands. Regions were fresh until its first topology change reached its cut-over, and then stale for seconds in each change.
- **After the storm, one region's `reading_count` was 11 too low, of 183M readings in all.** The check printed only the first wrong view, and the cluster was erased before that was noticed.

No run on one machine has shown a wrong count, so **the next question is which readings those are**: the same storm again, keeping the cluster until they have been read back.

Two more storms on new clusters had exact counts, so the question is open. What is known:

- Seven views were wrong in the first site that was checked, which fits one transformer and its ancestors. Whether that transformer had moved is unknown.
- Every shard ended with one result for each reading, and none was rejected. No node logged a lost segment.
- Rereading the code found no cause in truncated HTTP replies, reused handles, duplicates of a refused original, or equal readings from the generator.
- A moved meter's reading can be stored without being applied, if its history does not cover the reading's range, and nothing logs that.

If it recurs, compare the transformer's `reading_count`, the sum of its meters' counts, and its stored readings. They separate a wrong view, a reading that was not applied, and a false acknowledgement.

The largest lever on staleness is the topology change. Every change takes seconds with 90 partitions, regions are stale during its cut-over, and some moved meters' readings wait for up to 90 s.
