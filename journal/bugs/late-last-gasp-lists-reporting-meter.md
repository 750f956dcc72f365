# A late last gasp listed a reporting meter as an outage

A model that tested 0.3.0 found it. A meter had reported for 15 s with a clock two hours behind when its queued last gasp arrived. It was an outage in 6 of 14 samples.

**Cause.** The run of earlier timestamps, which shows that a meter reports again, was tracked only while a known zero was shown, and one outlier restarted it.

**Fix.** Every ambiguous event extends the run, and a run that has lasted its timeout ignores outliers. That timeout is now the source's own.

**Test.** `RestartOrderTest.aLateLastGaspIsNoOutageOfAMeterThatKeepsReporting`.

**Cost.** A source with ambiguous events has a record of 24 bytes, allocated in pages of 256.
