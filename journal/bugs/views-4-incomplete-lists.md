# Lists omitted a partition and claimed to be complete (views-4, history-7)

**Found** by the views tester and the history tester, both models. A node that had missed a split answered 18 of 40 overloads, with no site
unreachable. `/v1/rules` and `/v1/feeds` did the same.

**Cause.** Each fan-out trusted the asking node's map, and no reply stated its topology.

**Fix.** Queries, parents, rules, decisions and feeds check the `PartitionCoverage` of their replies, as [`rules
apply`](views-7-removed-rules-stay-armed.md) does. A query then sets `topology_changing`, the lists name the site in
`unreachable_sites`, and parents are unknown. `feeds retire` is also incomplete during a change, because a source in transit returns to its
feed. Rules and decisions are now listed only by an owner with a current proof.

The other fan-outs were read and already prove their lists: backups and standby copies compare edit versions, `topology export` reads the
catalogs and statuses twice, and each owner checks the topology version of a page of ids. A page of a pinned type is the node's own copy of
the map, by design, so that it is served during a cut.

**Cost.** A site can be named in `unreachable_sites` for the moment between the activations of one change.

**Test.** `RuleCoverageTest.listsNameTheSiteOfAPartitionThatTheirMapLacks` and
`QueryTest.aQueryWhoseMapLacksAPartitionSaysThatItIsIncomplete` failed before the fix. `aListSaysThatARuleMovedBetweenTwoReplies` covers the
other cause. Both scripts pass on real processes.
