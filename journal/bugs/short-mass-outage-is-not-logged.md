# A short outage of many meters was partly missing from the log

**Found** by a model that tested 0.3.0. Of 500,000 outages of 1 s, 9 to 16% were missing from the log and MAIFI, without a gap.

**Cause.** The owner compared present states with recorded ones, 512 per commit. An outage that ended before its turn left no trace.

**Fix.** Each replica queues a transition while it applies the reading, and the owner logs the queue. A full queue logs a `recording_gap`. A view's overload is captured when its row is published. See [the decision](../captured-transitions.md).

**Cost.** Two tests of the source per reading, and up to 64 MiB per replica during a mass outage.

**Test.** `CapturedTransitionTest`: `aShortOutageOfManyMetersIsLoggedInFull`, `aNewOwnerLogsTheCapturesOfTheFormerOne`, `aFullQueueLogsAGap` and `anOverloadBetweenTwoScansIsLogged`; the planted bug `recorder_compares_states`.
