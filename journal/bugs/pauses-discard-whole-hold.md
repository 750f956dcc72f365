# Pauses discarded a whole hold

**Found** by a model that tested 0.2.0; see [the first analysis](commands-lead-pauses-reset-hold.md). Six power losses of a rule's owner delayed the command of a 14 s hold to 27 s.

**Cause.** Once the pauses totalled over 2 s, the hold was discarded, although its later part had fewer.

**Partly fixed.** A hold lists its pauses, and only moves its start past the oldest ones. The same run sheds after 24.25 s. No window with at most 2 s of pauses ends earlier.

**What remains.** An overload that lasted, and one that ended during each change of owner, give the rule the same versions. Only the readings' timestamps could tell them apart, and
[a proven one may be 6 s off](../rule-confirmation.md#holds-from-the-stored-readings). A late command is safe in both. Holds that are started faster than about 1,300 per second are still logged late.

**Second attempt.** The six pauses take 622 to 750 ms each, and the test needs 400 ms.

| Option | Result |
|---|---|
| Log the holds every 10 ms instead of 200 ms | Pauses of 524 to 595 ms, and the shed after 22.2 s instead of 24.3 s, for 20 times the entries. The rest is the election and the feed's confirmation. Not kept |
| Count a failover if the condition holds with each source's lowest value in it | The policy `minimum` of `model/hold.py`. With six failovers and 2,000 seeds it has no false command, and a mean delay of 2.2 s instead of 5.5 s, also with clocks that are 4 s off |

So a fix is possible without timestamps, which the paragraph above denies too broadly. It is not built. A new owner would have to track each source's minimum from its predecessor's last logged hold on, in the path of
every reading, and know that every delayed reading has arrived, which only a feed shows. The model assumes that.

A later reading of the code, also without a build, found three more gaps between the model and the engine. The interval starts before the failure, so each source's value at the last logged hold is needed, which no replica keeps.
The failed owner's view also has sources in other partitions, which do not learn of the failover in time to start tracking. And each delayed reading must itself be proven.

**Cost.** About 4 bytes per pause in a logged hold.

**Test.** `HoldTest.aHoldKeepsItsLongestEndWithTwoSecondsOfPauses`. `RuleFaultTest.sixChangesOfOwnerDoNotResetAHold` requires 20 s, and stays an expected failure.
