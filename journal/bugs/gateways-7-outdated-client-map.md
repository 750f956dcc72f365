# A client kept polling a node with an outdated map (gateways-7)

**Found by** the gateways tester, a model.

**Symptom.** A client that reached every node stopped writing the meters of a new partition, because the node that it polled was
cut off from that site.

**Cause.** `RemoteDirectory` changed its node only after an unanswered poll.

**Fix.** Each poll also asks a second node, of each site in turn. Asking only after an unknown partition was rejected: a takeover
gives no such sign.

**Cost.** One more call per second and client, and a control connection to each site. The client learns of such a change within as
many seconds as there are sites.

**Tests.** `ClientMapTest`, which fails without the fix.
