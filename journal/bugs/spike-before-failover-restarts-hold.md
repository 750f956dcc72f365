# A frozen spike just before a change of owner restarts a hold

**Found** by a model in the simulator. A meter spikes and stops, and its partition changes its owner 100 ms later. The hold did not need the spike, but restarts.

**Cause.** The record that shows when the spike arrived is lost with the owner. The rule then subtracts the spike from a sample before it reached the copy.

**Attempt.** Count the time from that sample to the new owner's start as part of the failover's pause, within its 2 s. The commit "Count a lost record's samples as a pause" has it, and the next one reverts it.
All five tested timings then shed within 12 s of the spike, and a dip after the spike still restarted the hold.

**Why it failed.** A steady load of 5 kW that freezes, followed 30 ms later by another load, gives the copy the same rise and the scan the same frozen source. There the sample does rest on a frozen value.
The attempt shed 9.7 s after the freeze, where the hold requires 15 s. The view was never stale, so no promise allows that pause.

**Not fixed.** The two differ in the meter's previous value and in the version that first had its reading. Keeping those costs a store for each reading, and a history of versions on each hop. The late command is safe in both.

Two further options were rejected by reasoning. Reading the previous value from the store, only for frozen sources, does not suffice: a sample with a low margin either lacks the spike, or has it beside a dip of the others.
Scanning at once when the copy jumps would save the record one round trip later, and only shorten the interval in which a failover loses it.

**Test.** `HoldRestartTest.anUnneededSpikeJustBeforeAChangeOfOwnerDoesNotRestartAHold` is an expected failure. `aLoadThatFreezesJustBeforeAChangeOfOwnerRestartsAHold` is the other history.
