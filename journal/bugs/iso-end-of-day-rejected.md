# Times with 24:00 or a decimal comma were rejected

**Found** by a model that tested 0.3.0. An export that ends each day at `24:00` lost one reading per meter and day.

**Cause.** The JDK's strict resolver has neither form, and `--from` had a parser of its own.

**Fix.** `IsoTimestamps` reads both, and `--from` uses it. A date alone and a leap second have their own messages.

**Cost.** None known.

**Test.** `MappedValuesTest.readsTheEndOfADayAndADecimalComma`, `TimeConverterTest`.
