# A gateway's restart ended the outage of slow meters

A model that tested 0.3.0 found it. Meters with a report interval of 900 s sent a last gasp. 6 s after their gateway restarted, they left `outages` for 45 minutes, and the log had `outage_end`.

**Cause.** A held last gasp that is still reporting means that later readings have arrived. An adoption holds it too, and only a 2-second meter has stopped reporting by then. A reconciliation and a backfilled last gasp had the same effect.

**Fix.** A known zero that only loses its confirmation gets the status `STOPPED`, and is no longer reporting. So does a slow meter's held last gasp with the newest timestamp. A confirmed one ends the reports before it: the `outages` workload found that case in 12 of its first 30 seeds.

**Test.** `SparseMeterOutageTest.anAdoptedLastGaspStaysDark` and `aBackfilledLastGaspIsDark`; the planted bug `adoption_ends_outage`.

**Cost.** One status bit, also in a moved state.
