# One of three racks held a majority

Found by the backups tester, a model. Drains left racks of three, one and one nodes. The status was healthy, and the loss of the first rack stopped all writes.

**Cause.** The policy chose five replicas first, and then raised the limit per rack.

**Fix.** Such a site gets three replicas, one per rack. Refusing the drain would not cover `cluster init` and `add-node`.

**Cost.** That site no longer survives the loss of both single nodes at once. No placement on these racks survives both faults.

**Tests.** `EverydayFaultTest.siteSurvivesTheLossOfTheOnlyLargeRack`. The tester's script passes.
