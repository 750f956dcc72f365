# After a rollback, `topology apply` ignored a refused setting's former value

A lead from the fix of [votes-1](votes-1-rollback-with-required-setting.md), which a developer, a model, reproduced. An application derives its graph from `factor`.
Version 1 ran with 2, and refuses the 50 that version 2 got. Back on version 1, `topology apply` planned the unchanged file with the default, 1.

**Cause.** Only the partitions have the former value, and `ApplyCommand` omitted refused keys.

**Fix.** `topology apply` fails while its application refuses a setting, and names the setting and `cluster set`. So does `--changes`, which also builds links from the settings.
`topology export` uses no setting, and works.

**Cost.** A refused key that does not shape the graph also has to be changed or removed first.

**Limit**, from reading. `GraphRebuilder` still uses the default, so a merge of conflicting changes can derive other links until the next `topology apply`. A refusal there would
block the merge, also after a harmless new key. The sources' `KnownZeroDetector` uses it too, which matters only for a backlog, and only if the setting defines a known zero.

**Tests.** `RefusedSettingTest`. `operations/rollback_topology_uses_default_setting.py`.
