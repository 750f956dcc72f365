# A rising energy register did not order readings

A model that tested 0.3.0 found it. A meter lost its counter and its clock in a reboot. Its readings stayed hidden for 30 s, although `energy_wh` showed that they were new.

**Cause.** `Display` saw only keys and timestamps.

**Fix.** `SourceType.compareRegister` tells it when a register contradicts the timestamps. A higher register then replaces a value that is not live, as a held one, and for 60 s a lower one does not undo that. The grid compares with the time of the stored register, not of the newest reading: a last gasp without energy would otherwise yield to any late reading.

**Test.** `RestartOrderTest.aRisingRegisterOrdersReadingsAfterARebootWithoutAClock` and `aLateRegisterAboveACarriedOneEndsNoLastGasp`.

**Cost.** If `energy_wh` can fall, as after a device swap without a new `generation`, a late reading can replace an expired one. It is held.
