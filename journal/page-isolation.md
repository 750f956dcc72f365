# Pages that made regions stale

A page of meters asked every partition for its lowest ids, and each compared all of its ids on the event loop. The page then opened a
link per row, which stayed open for 30 s. Nothing limited how many ran at once.

The test: 2M meters, 1M readings/s, 12 nodes on one machine, and 64 clients that page 1,000 meters at a time through all nodes for 24 s. Another
client reads the regions. Figures are stale reads in the first and second 12 s. These are single runs, not a benchmark: the 32-core machine
had other work (load average 40 to 50), and an 8-core machine has little CPU to spare at this load.

| Build | 32 shared cores | 8 cores |
|---|---|---|
| Before (6aac38f5) | 94%, 100%; 85 pages | 95%, 100% and 94%, 100%; no page |
| Sorted runs of ids, links closed after the page, 10,000 rows/s **per node** | | 93%, 100% and 93%, 97% |
| 10,000 rows/s for the cluster | 18%, 0; 266 pages | Four runs, all stale before paging began |
| 5,000 rows/s for the cluster (kept) | 0, 0; 153 pages. A second run had 2% before paging, then 77%, 4% | |

The wrong guess was that a limit per node is enough. Every page loads every owner, so the load grows with the number of nodes. Dividing the
limit by that number would make a single client 120 times slower in a large cluster. A listing needs every site anyway, so one node now
hands out start times, with two successors and a local fallback.

Ids are sorted in runs of 4,096, one more run per page, because sorting a whole partition at once would itself stall the loop. The first twenty
pages at a replica therefore still scan, which may be why the first window is the worse one. That was not isolated, and the three changes
were not measured one by one. The view lag under paging has not been measured on an idle machine.
