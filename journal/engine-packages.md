# Engine packages without cycles

**Problem.** `partition`, `rule`, `topology`, `catalog` and `recorder` depended on each other, so none could be read or tested without the rest. `partition/state` had 79 files, `rule` 72 and `topology` 48.

**Method.** The class dependencies from `jdeps` gave the layers. Only about a dozen references pointed upward: shared constants, and two encoders of log entries that took an owner's objects. They moved to the layer below or above, and everything else was a move of files.

| Layer, lowest first | Packages |
|---|---|
| Parts without a graph | `partition.entry`, `.change`, `.snapshot`, `.identifier`, `.feed` |
| The graph | `partition.state` |
| Replicated rules | `rule.book` |
| The state machine | `partition.replica` |
| The owner, and what observes it | `partition.owner`, `recorder`, `topology.client`, `rule` |
| A node's partitions, and the catalog | `partition`, `catalog.directory`, the other `catalog` packages |
| Topology changes | `topology.planning`, `.commit`, `.reconciliation`, `topology` |

`ArchitectureTest` now forbids any cycle between the engine's packages.

**Cost.** About 500 declarations became public, 39 of them mutable fields, mostly of `RuleState` and `ProvenValue`. The engine is no public API, but the compiler no longer keeps other packages from writing those fields.

**Not done.**

- `partition.state` was not divided into sources, views and applying. Those classes form one cycle around `ActorGraph`, and read each other's arrays in the hot loops, so the packages would have had cycles and public arrays.
- Recovery is still spread over `raft`, `standby` and `recovery`, because each part uses its module's private state.
- `system-tests` has the tests of real processes, but still several harnesses.
- The engine did not shrink to 0.2.0's 51,000 lines. It has about 77,000, of which 8,000 only migrate old formats.
