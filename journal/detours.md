# Detours

## Problem

On 120 machines, a cut between only site-a and site-d left three of six regions stale in all four sites, although both reached the other two.
Links alone were not enough to restore: a rule scans its sources by control calls, so a fresh view could still not have shed.

## Options

| Option | Result |
|---|---|
| Add other sites' relays to a link's routes | Not built. Look-ups, maps, scans, queries and explanations would each need a proxy too, and the transit would cache rows and pace proofs |
| Race each slow dial against a forwarded one | Not built. A node without links would learn of the cut from a failed query, and a request sent on both paths could run twice |
| Forward whole connections, and find the paths by pings | Chosen. No protocol above the connection changed, and the simulator runs it |

The pings cost each node ten sent frames a second per other site; their CPU was not measured. Ingest is not forwarded, because it would put bulk
traffic on other sites' links. Clients do not ping, so a Java client's own look-ups take the direct path.

That left a client behind a cut pair without a new subscription to a meter of the other site (ground-truth seed 50026804), although its own site's relays could serve it.
Opening the detour service to clients was rejected: the target authenticates the transit, so a viewer would gain the role of a node. Sending every look-up through a node
would add a hop and a dependency to the common case. A client now asks a node to repeat only the look-ups of subscriptions that ended as unreachable, which costs
the 0.9 s of the direct attempt. Writers do not, because they could not reach the owner that they would find.

## What failed

- After a one-way cut of a transit's hop, frames kept arriving until the publisher ran out of credit, and views turned stale a second time 2.6 s
  after the cut. A connection is now replaced as soon as its transit withdraws the offer.
- With a round trip of 700 ms, a rule stayed blocked by `scan_failed`. A dial and one call take three round trips, the call timed out after 2 s, and the
  connection was discarded as silent, so each retry dialled again. The handshake now counts as a reply.
- Three of 36 paths took a needless detour while 12 cold nodes saturated 8 cores. They returned by themselves, so that was left.

## Result

`bench faults` at 1M readings/s, with 4 sites of 3 nodes and the load generator on one machine of 8 cores. A region turns stale about 0.9 s after the cut,
so every site was fresh again within 1.7 s. There was no run without detours on this machine.

| Fault | Longest stale time per run, ms | Lag p99 from 3 s on, ms |
|---|---|---|
| Both directions | 501, 394 | 170, 166 |
| One direction | 490, 325, 400, 550 | 170, 201, 164, 199 |
| Both directions, TLS | 675, 769 | 175, 192 |
| One direction, TLS | 560, 605 | 326, 171 |
| Both and one, with 24 nodes on the same cores | 1,313 and 940 | 477 and 471; 396 and 451 before the faults |

## Links try the transit first

A link waited for the verdict that all three nodes of a site were unreachable. A silent link now redials through the transit as soon as one ping is overdue; if the site then answers, it returns at once.
In the simulator a region's highest age after a cut fell from 1,617-1,681 ms to 1,313-1,360 ms, in three phases of the pings. Its usual age is 300 ms, so **a cut pair of sites still makes views stale for about 0.3 s**.
The rest is the detection, the dial through two hops and the subscription. Avoiding it would need a second, idle link through a transit for every pair of nodes, which was not built.

## Links that recover together stay where they are

`DetourTest` then failed after an unrelated change had shifted its timing: its limit of 1,300 ms had been fitted to three phases of the pings. A trace showed the cause. All links between two sites recover within 150 ms of each other,
and the first one attracted the subscribers of the others. They discarded subscriptions that were in flight, paid another round trip, and marked their healthy relays as slow.

Time from the cut until the last view is fresh again, over 20 simulated seeds, each in another phase. Each row includes those above it.

| Change | Range, ms |
|---|---|
| None | 1,070-1,350 |
| A pending direct dial is repeated through the transit as soon as a ping is overdue | 1,090-1,410; only the earliest dials moved |
| A channel on a new connection awaits its first status before it yields to a relay | 1,080-1,340 |
| Tried and removed: a probe that has ever failed does not count as unaffected | 1,040-1,380. Most probes open after the connection has recovered |
| A route whose connection failed in the last 400 ms does not count as unaffected | 1,020-1,120 |

The test now has five phases and a limit of 1,200 ms.
