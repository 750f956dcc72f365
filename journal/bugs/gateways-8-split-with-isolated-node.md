# A split failed while one node was cut off from its peers

Found by the gateways tester, a model. The node still answered the command, and `cluster split` waited for it until its timeout.

**Cause.** An isolated node stays ready, so it was chosen as a replica, and never received the reservation.

**Fix.** After a failed attempt, the creation chooses again among the ready nodes that have the reservation.

**Cost.** Such a split takes 5 s longer, and leaves an unused reservation.

**Tests.** `PartitionCreatorTest.avoidsANodeThatOnlyTheCommandReaches`. The tester's script passes.
