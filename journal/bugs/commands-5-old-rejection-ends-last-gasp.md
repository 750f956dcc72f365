# A rejected reading from before a last gasp blocked a shed (commands-5)

**Found** by the commands tester, a model, in this round's fix. A reading from 30 s before a last gasp got `expired`, and the meter stayed
held.

**Cause.** Only invalid events were compared with the last gasp's timestamp.

**Fix.** Every rejected event is, if its timestamp is a Unix time shortly before it. A conflict of a counter still ends the known zero,
because the clock may have been reset with it.

**Cost.** None.

**Test.** `OldValueRuleTest.aRejectedReadingFromBeforeALastGaspLeavesItAKnownZero` failed before the fix. The script passes on real
processes.
