# A new version stopped at an event that the former one had applied (votes-3)

**Found by** the votes tester, a model.

**Symptom.** Version 2 narrowed a field's range and relied on it. A logged event outside that range stopped every replica, and writes got 503.

**Cause.** A node also applies the active version's entries with its own code, so that a canary's exceptions show. Such a failure was final, although an activation discards that state.

**Fix.** When a leader that cannot serve asks for the voters' versions, a stopped replica first loads the state of its `ReferenceState`. `cluster status` keeps the exception while the former version serves.
A version that cannot load that state, such as one without a stored field, stays stopped.

**Cost.** One snapshot per recovery. A defective version that a majority runs now becomes active, and stops at the next such event. Until the recovery, the limit on a stopped replica's log applies.

**Tests.** `IncompatibleVersionTest.versionThatThrowsForAnEventOfTheFormerVersionIsActivated` and `exceptionOfACanaryStaysInTheStatusAfterItHasLed`. `operations/votes_3_narrowed_range_stops_upgrade.py`.
