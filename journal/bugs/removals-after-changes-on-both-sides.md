# A source saved no backlog after topology changes on both sides of a network partition

**Found by** a model that tested 0.3.0. A restarted Kafka source reached both sites, and saved neither its backlog nor a last gasp in it until the heal. After a crash it read nothing at all.

**Cause.** Records that are read again wait for the list of removed meters. The query named the versions of the client's map, which combines both sides. Each node refused it, because it lacked one.

**Fix.** After that refusal `RemovalLoader` lists each site separately: at the same node, or else at a replica of the site's catalog. If no replica answers within 2 s, it takes what the reachable
archives have, as it always did for an unreachable site. Every user of `TopologyQueries.listRemovals` gets this, the MQTT source's deferred batches too.

**Test.** `RemovalQueryTest`.

**Cost.** One more byte in the request, and one query per site while the maps differ.
