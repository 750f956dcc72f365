# An outage started before the previous one had ended

**Found** by a model that tested 0.3.0. Twenty meters each sent one reading between two outages.

**Cause.** A transformer's start had the time of a meter's last reading, and nothing kept the time of its previous end.

**Fix.** The recorded state keeps each actor's last end, and `TransitionBatch` dates nothing before it.

**Cost.** About 3 bytes in a snapshot for each source that has had an outage.

**Test.** `CapturedTransitionTest.aStartDoesNotPrecedeThePreviousEnd`; the planted bug `start_precedes_previous_end`.
