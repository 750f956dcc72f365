# Command sequences fell after a loss of topology changes (record-5)

**Found** by the record tester, a model. After a rollback, a justified `shed` had a lower sequence than the last command, so the receiver
had to ignore it.

**Cause.** A sequence was the higher of the clock and the entry's version, and versions lead the clock by a minute or two per topology
change.

**Fix.** A sequence is the clock plus 2^50, or the last one plus 1. The offset, 34 years, exceeds the lead of every stored sequence. The
entry names it, so earlier entries replay as before.

**Cost.** Sequences jump once, and reach 2^53 in 2208 instead of 2242.

**Test.** `CommandDeliveryTest.sequencesRiseAfterARollbackThatLosesTopologyChanges` failed before the fix. The script passes on real
processes, also with `--force-recover`.
