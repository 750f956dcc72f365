# `measured_ms` did not order energy-only readings

A model that tested 0.3.0 found it. After a clock step or a counter restart, 75 of 406 such meters showed a wrong reading.

**Cause.** `Display` recorded the time of complete events only. A partial event was compared with that, or with 0. No partial event ended a probation either, so a late one could pass it.

**Fix.** The shown partial event has a record of its time, with which every event is compared first. Partial events that are in order start no probation.

**Test.** `RestartOrderTest.measuredTimesOrderEnergyReadingsAfterAStepBack`, `measuredTimesOrderEnergyAndPowerReadingsAroundARestart` and `aLateEnergyReadingPassesNoProbationOfItsSuccessors`; the planted bug `partial_event_has_no_time`.

**Cost.** 16 bytes for each source that shows a partial event.
