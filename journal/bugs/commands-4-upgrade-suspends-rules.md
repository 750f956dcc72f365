# An upgrade suspended the rules of a once-restored cluster (commands-4)

**Found** by the commands tester, a model, in this round's fix. Rules that the previous release had applied after a restore were blocked as
`restored_from_backup`.

**Cause.** A rule without a cluster id got that of its partition's settings, which is still the backup's.

**Fix.** Such a rule stays active. Only a restore gives it the backup's id, by an entry before the partition adopts its epoch.

**Cost.** A trial that the previous release restored stays armed.

**Test.** `RuleStateTest` failed before the fix, and `Format2DataTest.restoresTheBackup` covers the restore. The script passes on real
processes.
