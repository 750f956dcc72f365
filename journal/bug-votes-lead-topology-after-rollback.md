# After a rollback, `topology apply` ignores a refused setting's former value

A lead from the fix of [votes-1](bug-votes-1-rollback-with-required-setting.md), which a developer, a model, reproduced. It is still open. An application derives its graph from `factor`.
Version 1 ran with 2, and refuses the 50 that version 2 got. Back on version 1, `topology apply` plans the unchanged file with the default, 1.

**Cause.** Only the partitions have the former value. `ApplyCommand` omits refused keys, and so do `GraphRebuilder` and the sources' `KnownZeroDetector`; those two were not run.

**No fix has been tried.** The command would have to read the settings from a partition. Refusing every such `topology apply` would also refuse the harmless rollback after a new key.
Giving the setting a valid value with `cluster set` first avoids the bug.

**Test.** `operations/rollback_topology_uses_default_setting.py` is an expected failure.
