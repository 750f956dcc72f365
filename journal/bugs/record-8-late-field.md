# A reading without a field hid the newest value of that field (record-8)

**Found** by the record tester, a model. After one retry, a meter showed 190 V instead of 230 V, and an undervoltage rule shed.

**Cause.** A late reading was only counted, although the row carried a value from a still older one.

**Fix.** A late reading replaces a carried value that has an earlier timestamp.

**Cost.** None beyond [the ages](views-2-old-voltage.md). Timestamps that do not advance give no order, so the former value then stays;
it has an unknown age, and causes no command.

**Test.** `CarriedValueTest.theNewestValuesShowInAnyOrderOfArrival` failed before the fix, and `PartitionPropertyTest` now requires the
same. The script passes on real processes.
