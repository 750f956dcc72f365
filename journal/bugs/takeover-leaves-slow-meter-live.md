# A takeover left a slow meter live with a superseded value

**Found** by a model that tested this release. A 15-minute meter reported 300 kW and then 50 kW. A takeover or a forced recovery lost the second reading. The view was fresh at 300 kW, and the rule shed.

**Cause.** Nothing held the sources after a loss. The owner time stepped by twice the cluster's silence timeout, which is shorter than such a meter's own.

**Fix.** The entry that records a takeover, a forced recovery, a restore or a rollback that a reader reveals holds each live source with a long report interval. A known zero stays, because a dark meter never reports.
A plain restart cannot be told from one with old disks, so after any restart of all voters a rule counts such a value only against a command. For a known zero it waits for the meter's own interval.

**Cost.** After a restart of all voters, a rule that needs slow meters waits for their next readings. Two entries gain a byte.

**Test.** `LostHistoryRuleTest.aSlowMetersValueFromBeforeALossCausesNoShed`.
