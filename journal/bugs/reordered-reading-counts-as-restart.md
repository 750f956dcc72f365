# A reordered reading counted as a second restart

A model that tested 0.3.0 found it. After a counter restart, sequence 2 arrived after sequence 5 and replaced it, as a held value.

**Cause.** The former cycle had stored that key within 60 s, so the verdict was a certain restart.

**Fix.** The same rule as for [the old last gasp](old-last-gasp-replaces-timely-reading.md): the recorded restart explains the used key.

**Test.** `RestartOrderTest.aReorderedReadingIsNoSecondRestart`.

**Cost.** None beyond that rule.
