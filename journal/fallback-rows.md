# Fallback rows

A new reader of a transformer got 503 across a cut: its site had neither the row nor the location. Each site should hold every
transformer's row, at most 5 s old, at little cost while nobody reads it.

| Option | Result |
|---|---|
| Pin transformers | Not built: 40,000 entries in every map, which is limited to 1.5 MiB, and five sweeps a second |
| Links with a sweep every 4 s | Not built: about 900 B per copy at each end, and a first read in a connected site would find a copy 4 s old and answer stale |
| Poll pages of encoded rows | Chosen: no link or copy, and the rows stay outside the cache until the owner is unreachable |

The second holder asks the first, so a page crosses once. In a simulation with 2,000 transformers in four sites, all control
traffic between sites was 76 kB/s, these pages included, beside 201 kB/s for links. That extrapolates to 3 Mbit/s into each site
at 40,000 transformers. Every page repeats each type, id and proof; deltas were not tried, and the CPU cost was not measured.

On two real sites with 8,000 transformers behind the cut, six first reads took 0.72 to 0.79 s, and their rows were 0.2 to 3.6 s
older than the cut. The first version missed the one-second read timeout for a Java client without a site, which waited a further
400 ms before it probed the relays.

A search for an unlocated view asks every holder in the site, so [readers share it](bugs/fallback-searches-slow-cold-start.md). That has not been measured in a site of 250 nodes.
