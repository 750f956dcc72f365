# One lost path moved all of a relay's partitions

A model found it in the simulator, after a storm on 120 virtual servers had logged 20,167 switches of relays. Of 36 such marks, 34 were on healthy nodes.

**Cause.** A subscriber that left a responsive relay, because that had lost one partition's path, marked the whole connection as slow for 10 s or more. Each partition then also logged a line.

**Fix.** The penalty belongs to that partition's `RouteSelector`. It still keeps the partition from returning at once to a relay that is short of bandwidth. A slow relay is logged once in 10 s.

**Test.** `DedicatedRelayTest.lostPathMovesOnlyItsPartition`.
