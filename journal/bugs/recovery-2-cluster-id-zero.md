# A trial restore acknowledged the original cluster's readings

Found by the recovery tester, a model. An empty node started at the address of a stopped member, and then joined a restored cluster.
The original's nodes sent it readings, which it acknowledged.

**Cause.** The handshake let the cluster id 0 match any other, and nothing closed a connection when an end learned its id. Only replication
checked the name of the node that answered a dial. Commands never stated a cluster id.

**Fix.** In the transport, for every service:

- While only one end knows its cluster, only control calls are allowed.
- An end that learns its id closes its connections to other clusters.
- A dial fails if the map lists the answering node at another address.
- A command states the id of the first map that it has fetched.

**Cost.** None measured. A client's control calls skip the name check, or a client could not learn the map after its nodes swapped addresses.

**Tests.** `NettyLoopTest`: `closesTheConnectionsOfAnotherClusterWhenItJoinsOne`, `servesOnlyControlCallsWithoutACluster` and
`failsADialThatAnotherNodeAnswers`. `recovery/trial_restore_takes_writes.py` passes.
