# A merge left a transformer without a substation or region

**Found by** the tester of the operator's tools, on real processes.

**Symptom.** A change added a meter to T2. The site was rolled back, confirmed during a network partition, and removed T2 with its substation. The merge restored the meter and T2, but none of
their links. The region was fresh at 0 W instead of 1,001 W, and `topology export` wrote a row with empty columns. A transformer also lost its substation if the lost change had removed that one in another site.

**Cause.** `ConflictMerger` took links only from the lost edits, and only for restored views. An edit that keeps its partition's links lists none. A link to a parent that no longer existed was dropped silently.

**Fix.** `ParentLinker` gives each view a parent of every type that it has in either history. Its candidates are the present links, those of the lost edits, and those that a change removed together with their input.
It prefers a parent that exists, and otherwise adds the removed one again, with its own ancestors. The merge now reads both changes' edits of all partitions, because the partition that removed a link
need not have lost anything. The application places the added views, and omits those that its graph does not need, such as a `region_local` view without meters.

If the lost change has been evicted from the archives, the link from a removed substation to its region is unknown. The grid then takes the region from the `region_local` link of the
transformer; `GraphRebuildTest`.

**Rejected.** Listing a transformer's links in every edit that adds a meter would grow the most common edit, and names no ancestor in another partition. Keeping the region stale needs the same knowledge of which region it is.

**A second loss.** The tester also read that a meter which the merge adds to an existing transformer lost its report interval, and so would be an outage between its readings. It now gets the interval of its
lost edit, and a meter that leaves an obsolete copy of its transformer gets that copy's. Only the first has a test.

**Limit.** A view that returns has no rules, as its removal required.

**Tests.** `MergedAncestorsTest`: its three fixed cases fail without the fix. It also merges random pairs of changes, with both values of `region_inputs`, and 200 seeds pass.
`TopologyFixture.checkMergedTopology` checks that the result is the graph of a valid file, and that every view counts its meters once.
