# Correct readings stayed hidden behind a future timestamp

A model that tested 0.3.0 found it. A meter without a sequence returned with its clock 55 s ahead, and corrected it. Its readings were hidden for 55 s.

**Cause.** The jump had left a gap in the timestamps. Readings that fill a gap count as late, and start no probation.

**Fix.** `Display.followsClockStep` shows a timely reading if the shown one is not live, is dated over a silence timeout ahead, and arrived before the new timestamp.

**Test.** `RestartOrderTest.aCorrectedClockSupersedesAHeldReadingFromTheFuture`.

**Cost.** A late reading whose delay equals the lead of its clock can replace an expired one. It is held.
