# After a counter restart, an energy reading hid the power reading that it overtook

A model that compared the fixes with 0.3.0 found this regression. A meter rebooted and measured its power and, 300 ms later, its energy. They arrived in reverse order, and the power from before the reboot stayed fresh.

**Cause.** Within 1 s of the partial event's time, `Display.isOvertakenByPartial` compared the event with the last complete one only by their keys, which a restart makes meaningless.

**Fix.** An event also follows the last complete one if its `measured_ms` is later.

**Test.** `RestartOrderTest.powerThatEnergyOvertakesAfterARestartIsShown`.

**Cost.** None.
