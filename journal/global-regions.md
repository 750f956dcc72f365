# A region in every site

**Problem.** A reading crosses to its region's owner and then to the subscriber's site, so the lag's floor is two crossings. During
a split, the side without the owner sees a frozen region.

## Choice

`region_global/R1@site` links the region's `region_local` views: 96 links in the default grid, and no new mechanism. Linking the
transformers would save one or two commits on the path. It would also send and log five times as many rows, so it was not built; it needs
the partial aggregates below.

`bench steady`, three alternating runs each, in ms and cores. The listed runs were correct. The third without the views on 8 cores is not
listed: another job took every core, its p99 was 2,451 ms, and its final check failed; the ten errors that it named were stale copies.

| Machine | Build | `lag_p50_ms` | `lag_p99_ms` | `global_lag_p50_ms` | `global_lag_p99_ms` | Server cores |
|---|---|---|---|---|---|---|
| 32 cores, shared; load average 20 to 70 | Without | 153, 109, 106 | 296, 152, 142 | | | 5.8, 6.9, 6.0 |
| | With | 106, 109, 108 | 151, 153, 145 | 75, 78, 75 | 118, 132, 115 | 6.1, 6.7, 6.3 |
| 8 cores, idle; 90 s of warm-up | Without | 108, 110 | 159, 178 | | | 4.4, 4.2 |
| | With | 112, 113, 112 | 180, 171, 385 | 81, 81, 81 | 160, 158, 380 | 4.4, 4.4, 4.2 |

The median is 31 ms below that of `region`. The p99 misses its target of 70 ms: acknowledgements alone took 33 ms or more at p99 on
these machines, and the path still has the 30 ms sweep and up to three further commits. The added CPU is within the noise. On 8 cores
the median of `region` rose by about 3 ms.

With only 25 s of warm-up, the compilers saturated the 8 cores. The median lag was then 0.9, 1.5 and 0.6 s without the views, and 13.6,
11.9 and 3.3 s with them. That difference was not profiled.

## What it costs topology changes

This was not foreseen; two tests showed it. A view expects a topology version of each input, so each change of meters now edits every site.

- A site that is cut off just after the commit delays the change until the heal, even if it has none of the region's meters.
- A region's first or last meter in a site waits for all sites. A relinked view would keep an outdated `local_views` list.
- A new region would have waited too. The planner now leaves a cut site's new views for a later change, and reports that site as pending.

## Partial aggregates

A partition would send a remote parent one row per commit. This was the design; [Partial aggregates](partial-aggregates.md) has what was built and
measured. With them, `region_global` links the inputs of the `region_local` views.

| Option | Assessment |
|---|---|
| Hidden views in the topology | The planner, both sides of a cut, queries and the migration all have to know them |
| The subscription names the members, and the source's owner sums them outside the log | Preferred. Topology, site links and graph walks stay as they are, and relays share equal subscriptions |
| Recompute the sum at each commit | An estimated 0.25 to 0.5 cores, against 0.07 for replacing each changed member's contribution |

- The row has each field and its difference if all members are stale. Its version is the members' highest. Its topology version is a
  digest of theirs, so an edit in place needs no new subscription. A missing member makes it gone.
- A member with remote inputs can expire alone. Exact stale counts then need a second proof, that of the source's owner.
- Rows for 48 fields exceed the 64-bit field masks of links.
- Entries of format version 1 still change the members' rows, from which the parent computes the partial until the first one arrives.
