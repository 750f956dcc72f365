# A site whose nodes all had new addresses stayed down

Found by the operations tester, a model. `cluster add-node` could not reach the catalog. Two nodes that had swapped addresses were both refused.

**Cause.** Only the catalog can commit an address, and its replicas dialled the old ones. The command checked and committed one node at a time.

**Fix.** `NodeAddition` checks all named nodes against their final addresses, announces those to the sites' nodes, and commits each site in one update.
Only replication uses an announcement. It expires after 5 s, so an interrupted command leaves no leader that nobody else can dial.
`force-recover` dials the nodes of `--url` at their present addresses.

**Cost.** One control method.

**Tests.** `AddressChangeTest`. `operations/operations_4_readdress_site.py` passes.
