# Pauses discarded a whole hold

**Found** by a model that tested 0.2.0; see [the first analysis](commands-lead-pauses-reset-hold.md). Six power losses of a rule's owner delayed the command of a 14 s hold to 27 s.

**Cause.** Once the pauses totalled over 2 s, the hold was discarded, although its later part had fewer.

**Partly fixed.** A hold lists its pauses, and only moves its start past the oldest ones. The same run sheds after 24.25 s. No window with at most 2 s of pauses ends earlier.

**What remains.** An overload that lasted, and one that ended during each change of owner, give the rule the same versions. Only the readings' timestamps could tell them apart, and
[a proven one may be 6 s off](../rule-confirmation.md#holds-from-the-stored-readings). A late command is safe in both. Holds that are started faster than about 1,300 per second are still logged late.

**Cost.** About 4 bytes per pause in a logged hold.

**Test.** `HoldTest.aHoldKeepsItsLongestEndWithTwoSecondsOfPauses`. `RuleFaultTest.sixChangesOfOwnerDoNotResetAHold` requires 20 s, and stays an expected failure.
