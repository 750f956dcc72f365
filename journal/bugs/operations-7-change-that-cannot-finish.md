# A topology change that could not finish was committed

**Found by** the operations tester, a model (operations-7, operations-1 and operations-8).

**Symptom.** The change blocked all later ones, with a healthy status. A map above 4 MiB stopped every command.

**Cause.** Nothing checked the map's size or the destination's fields before the commit, and `--changes` did not probe the paths between sites.

**Fix.** `PlanAssembler` and `AncestorReader` check those. `ChangeWatchdog` reports a change that stalls anyway, as when an upgrade starts between the plan and the export.
For clusters that are stuck already, `MapSizeLimiter` leaves pinned views out of a catalog command or a map that would be too large.

**Cost.** `--changes` probes each pair of sites, beside its reads. A map above 1.5 MiB gains no further pinned views.

**Tests.** `StalledChangeTest`, `MeterChangeTest.aCommandThatReachesBothSides...` and `ApplicationUpgradeTest.aMoveToAPartitionWithoutAnAppendedField...`. The four scripts pass.
