# Retiring a feed made its slow meters dark

A model that tested 0.3.0 found it. 15 s after their readings, the 15-minute meters of a retired feed were an outage.

**Cause.** A retirement made its sources silent and not reporting, whatever their timeout. So did the import of an archived state.

**Fix.** `SourceStatuses.getEarlySilenceFlags` keeps them reporting until their own timeout. They are held at once, as before.

**Test.** `SparseMeterOutageTest.aMeterOfARetiredFeedIsDarkOnlyAfterItsTimeout`; the planted bug `retirement_ends_reports`.

**Cost.** None.
