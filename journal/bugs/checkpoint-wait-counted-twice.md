# A site move advanced the owner time by its checkpoint's wait

**Found** by CI, after other changes had shifted the simulated timing: the owner time was 427 ms ahead after a planned move.

**Cause.** The former owner stated its checkpoint's age at the time of its reply, and the command counted that age from its request. The time that the request spent at the owner thus counted twice.

**Fix.** The owner states the age at the request's arrival, which can be negative. The result is still an upper bound, and exceeds the true age only by the request's transit.

**Test.** `OwnerTimeTest.aDelayBeforeTheSuspensionOfAMoveCountsOnce`, unchanged. It meets such a wait through its seed, and does not force one.
