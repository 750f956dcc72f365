# A rule restored load on last gasps that were known to be outdated (record-6)

**Found** by the record tester, a model. Meters rebooted after a last gasp, their readings got `sequence_conflict`, and the rule sent
`restore` on 0 W.

**Cause.** The feed alone confirmed a known zero, and a rejected event changed nothing. Likewise, a last gasp from old disks or a standby
copy was confirmed at once, although the readings after it may be lost.

**Fix.** A rejected event that is not backfill makes a known zero held, unless it is evidently older than the last gasp. After a restart
of all replicas, an earlier known zero passes no hold for one silence timeout, in which a meter with supply reports again.

**Cost.** A command that needs such a last gasp comes up to 6 s later after a power loss.

**Test.** `OldValueRuleTest.aRejectedReadingEndsAKnownZero` and `aLastGaspFromOldDisksConfirmsNothingBeforeItsMeterCouldReport` failed
before the fix. The script passes on real processes.
