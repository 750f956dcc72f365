# A second move during a standby's outage lost the first site's readings

**Found by** a model that read `SealLog`, and reproduced in the simulator by another.

**Symptom.** A meter moved from site a to b while b's standby could not copy, and on to c 400 s later. Site b was destroyed before that import. The readings from a were reported as lost, although a had them. With 60 s, none were.

**Cause.** A partition forgot an arrival after 32 seals. The second move then named only b's partition, whose standby copy was from before the first import.

**Fix.** The newest 1,024 arrivals are kept for all 512 seals. If the standby may lack an arrival that was dropped nevertheless, the export waits for its copy or is refused, like one [over its budget](../move-budget.md).
The refusal alone would have sufficed, but would block ordinary moves after four minutes of a network partition.

**Cost.** Up to 1,024 more arrivals in a snapshot. A returned meter's former series becomes obsolete after 512 seals instead of 32.
A move between sites is refused while the standby has lacked a dropped arrival, even if other meters move.

**Limit.** A move within the site, or one whose standby fails too late for the check, proceeds without the standby. A takeover before its import can then still lose these readings.

**Test.** `MoveDuringStandbyOutageTest`.
