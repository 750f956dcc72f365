# Site-local ownership

## Problem

An actor needs one writing owner (P2), and a split between sites must not hide an outage (P6): each side keeps
saving its own meters. The fleet has four sites, 30 to 80 ms apart, so a split can be two against two.

## Options

This was decided from the requirements and the distances; none of the rejected options was built.

| Option | Two against two | Commit | Loss of a site |
|---|---|---|---|
| Replicas in three or four sites | With four, neither side has a majority and every view stops. With three, a group serves only on the side that has two of them, which may not be its meters' side | One round trip between sites, 30 to 80 ms, at the meter's partition and again at the region's | Survived |
| Replicas in one site, ownership granted by one global catalog | No majority for the catalog, so a node that fails during the split is not replaced as owner | In the site | Not survived |
| A fifth site as a tie-breaker | One side wins, and the other stops saving its own meters | Between sites | Survived |
| Both sides write, and merge later | Both continue, but one version of a view has two values | In the site | Survived in part |
| **Replicas and elections in one site, one catalog per site** | Every site continues | In the site | Not survived |

The lag budget points the same way. A reading needs one commit, 40 ms to the region's owner, another commit and
40 ms to the subscriber: about 85 ms. Two commits across sites would add 60 to 160 ms, against a target of 150.

## Decision

A partition's replicas are all in its home site and elect there. Each site has its own catalog, and holds cached
copies of the others. Nothing needs a quorum of sites: a partition id contains its site's index, so sites allocate
ids independently, and the cluster-wide settings are fixed by `cluster init`.

## What it costs

- While a site is down its actors are stale and refuse writes. A destroyed site loses their state.
- A region has one owner, so across a cut it is stale. The `region_local` views exist to give each side live sums.
- No site knows all ids. "Unknown meter" needs an answer from every site, so during a cut a mistyped id gets
  `retry` instead of `rejected`.
- Node names are checked for uniqueness against cached maps. Two operators who add the same name to two sites at
  once, or during a cut, are not stopped.
