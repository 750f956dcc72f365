# A takeover after a raised silence timeout left meters live

**Found** by a model that tested this release. `silent_after_ms` was raised to 300 s after a backup. A takeover from that backup showed a fresh view with a superseded value.

**Cause.** The step of the owner time that makes every source silent was twice the checkpoint's timeout, but the entry applied it under the new one.

**Fix.** The owner computes the step from the settings of that entry.

**Cost.** None.

**Test.** `LostHistoryRuleTest.aSilenceTimeoutThatWasRaisedAfterTheCopyLeavesNoMeterLive`.
