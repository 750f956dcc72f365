# A long backfill changes owners and makes regions stale (known-46)

**Open.** No fix was attempted.

**Found by** the developers who ran `bench backfill`, models.

**Symptom.** With idle cores, regions were stale for 2.7 s at a change of owners. With all 12 nodes on 8 cores of a busy machine, the
backfill took 264 s, 6.6% of the reads were stale, and the lag reached 11 s.

**Cause.** Not established. In the second run, groups moved off nodes that were near their capacity, and within minutes others moved back because
the load needed fewer leaders. `BackfillPacer` aims below the utilization that spreads groups, but its least rate overrides that aim.

**A defect of the benchmark.** That run also failed its check, with a `reading_count` that was too low. The scenario did not resend readings
that were refused as `OVERLOADED`; it now does. With 40,000 meters and the nodes paused for 6 s, the check failed in the same way
before that change, and passed after it. The full size was not repeated.

**Test.** `load/stale_under_load.py backfill`, which needs 30 idle cores.
