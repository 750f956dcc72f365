# Settings differed between sites after a takeover (recovery-13)

Found by the recovery tester, a model. One site kept a silence timeout of 60 s, and the others 6 s.

**Cause.** The new epoch's map lacked a change that a cut-off site had applied. The sum of revisions fell, so partitions also ignored the
next change.

**Fix.** When a map loses a change, `SettingsRestorer` commits it again in its own catalog, above the former sum. A value that was set
meanwhile wins. The lost change is held in memory until that commit.

**Cost.** None known.

**Tests.** `EpochStartTest.settingsThatATakeoverDropsConverge`. On real processes, `recovery/takeover_splits_settings.py` passes.
