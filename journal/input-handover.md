# Regions through a cut-over

## Problem

In the storm on 120 virtual servers, 0.3.0 had 26% stale reads with moves and 3.7% without. A partial's address is its member list, so a region was mixed from the first
activation of a change until the last, the new links and a new proof, although its meters stay the same. Sites activated independently.

`MovingGrid` reproduces that in the simulator: four sites 60 ms apart, 480 transformers behind live feeds, 12 moves, and a read of every view each 10 ms with its exact sum checked.
A power loss at the seal made the regions stale for about 0.5 s each, and a site with syncs of 100 ms stopped them for 0.7 s.

## Options

| Option | Why not, or result |
|---|---|
| Keep both topologies as views until the new one is proven | Covers every view type, but every listing, rule and recorder must skip the former views, a departed transformer needs forwarding, and the switch still waits for a proof. Reasoned only |
| The parent links each moving transformer in both partitions, in its log | Three more barriers and a second kind of partial in snapshots. Reasoned only |
| The origin keeps serving the departed row | One version would name two rows after a failover, and a parent that is itself the destination counts it twice. Reasoned only |
| Activate all sites together | Chosen, in `SiteCoordinator`. A slow step then delays only the frozen meters. A region still stops for a round trip, and for as long as one activation is late |
| Sum the parts at the parent's owner | Chosen too: `MovingInputs`, `InputHandover` |

## Why the sum is right

A *part* is the members of a view with one origin and one destination. Each input is in one part, a partial from before the change sums the parts of an origin, and one from after
it those of a destination. So the view counts each input once, whichever partitions have activated. The argument is this short because no state is shared between partitions,
and no Spin model was written.

- A moving transformer is frozen before its origin activates, so its last row there is a row of the new topology. That is false if it also gains or loses a meter. The planner lists
  the ancestors of such a view as unproven, and they get no sum. Without that, `CutOverTest` showed a fresh region with 16 meters of 15.
- The sum has the oldest proof of its parts, so nothing is proven for longer than before. Only the rows keep flowing.
- A sum or a partial replaces a logged row only with a version at least as high, or with a later proof.
- The log has only ordinary rows. After a failover the new owner may lack a part, and then withholds the view as before.

Such a view also needs only a proof as new as its last one, and not one from after its activation.

## Results

The longest time without a new version of a region, simulated, with the barrier in both columns:

| | Without the sum | With it |
|---|---|---|
| No fault | 120 ms | 40 to 50 ms |
| One site activates 400 ms late | 430 ms | Below 90 ms |

A test outside the repository moved transformers four times for each of 240 seeds, with stalled disks, power losses, isolated sites and long delays from the freeze to the
activation. `TopologyFixture` checked every update's meters and age, and found no violation.

On 120 virtual servers, `topology_changing` of regions fell from 137,904 reads to 0 between two runs. Other changes lay between them, so that is not this one's gain alone.
Of the last three runs, two had none, and one had 8,169, when a partition changed its owner at its activation ([storm-remaining-stalls.md](storm-remaining-stalls.md)).

## What stands in the way

- **A region's age still grows from a departure until the arrival.** The moving meters' readings wait, and only their owner can count them as unreachable. An activation that is
  about 0.8 s late therefore makes the region stale.
- **`region_local`, `region_global` and substations are still withheld** for one proof's age, since their inputs change, and a transformer's rows take another path. In that run
  they had 301 reads with `topology_changing`, all in one change that met a failover. Summing parts would need the former substations' rows.
- **A new owner proves nothing until every feed has confirmed or is lost**, at least 0.6 s after its predecessor's last entry. Readers' proofs expire at about 0.85 s. Both bursts of stale
  regions in that run coincided with a failover, and had the reason `feed_behind`. That one late gateway caused them is inferred. A shorter wait would lose HTTP feeds in ordinary failovers.
  It was shortened only for frozen sources, whose gateway has already answered: the region's highest age fell from 950 to 739 ms in the simulator.
