# An overload outlasted its cause, and filled the disk (known-24, known-25)

**Found by** the developers who measured the capacity, models.

**Symptom.** After a load above the capacity, runs without sequences did not recover and filled their disk. Runs with counters needed over a minute.

**Cause.** The least interval between two snapshots, 15 s per MB, let the log grow with the rate. Readings without sequences also
enlarge the state until `GapRetention` bounds it, and the log is a multiple of the state.

**Fix.** The interval ends once the log has twice the size at which snapshots are requested. Nothing was changed for the recovery.

**Measurements.** `bench overload --sites 1` offers 10M readings/s, then 1M/s. Three nodes and the generator shared 8 cores; one run each:

| Meters, identity | Overload | Refused readings | Lag under 1 s after | Highest disk use, all nodes | Highest RSS of a node | Final check |
|---|---|---|---|---|---|---|
| 2M, counters | 20 s | 41M | 9.5 s | 3.3 GiB | 2.2 GiB | Correct |
| 2M, timestamps | 20 s | 43M | 14 s; regions were stale again twice, for about 1 s | 7.3 GiB, still growing | 3.2 GiB | Correct |
| 400,000, timestamps | 80 s | 367M | About 3 s | 5.5 GiB | 2.1 GiB | Stopped before it |

In the last run, snapshots stopped growing at 285 MB per node, before the overload ended, and disk use fell afterwards. That is 5 KB of disk per meter
and replica. The same bound at 2M meters would be 28 GiB; no run reached it.

The final checks took 74 and 109 s, because refused readings are resent as backfill, which `BackfillPacer` delays by design. Two earlier runs
on 6 shared cores took 10.0 GB before the fix and 9.0 GB after it, and did not finish that check.

**Cost.** More snapshots at high rates.

**Limits.** The bound follows the state, not the free space, so a smaller disk still fills. The crashes at 4M and 8M readings/s were not
repeated: these cores saved only 2 to 3M/s.

**Test.** `LogSizeTest`, which fails without the fix.
