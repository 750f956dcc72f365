# `status --check` passed while an emptied replica had no segments

Found by a model that tested 0.3.0. The documented loop of a rolling replacement went on while the emptied node had 0 of 39.7 MB, which left one copy of the history.

**Cause.** The status hid missing segments for their first 3 s, so that the copy of each new segment would not fail the check. A replica joins sooner than that.

**Fix.** Only a replica that has been current for 6 s without a pause gets that allowance. Exempting the segments that were listed in the last 3 s does not work: a replica that replays its log lists all of them just then.

**Cost.** In the 6 s after an election, the status counts the missing files at each request.

**Test.** `ReplicaCopyTest.theStatusIsNeverHealthyWhileAReturningReplicaLacksSegments`.
