# Slow tests

**Problem.** The README's `mvn verify` took 35 minutes on two cores in 0.2.0. With this release's tests, the classes' times added up to over 55 minutes, measured
with two or three runs sharing the two cores. The target was 15 minutes without a smaller test.

**Where the time went.** 84 of about 1,450 test methods took over 8 s, and had over 60% of it. The broker tests mostly wait for real timeouts: 743 s. A simulated
cluster runs on one thread, so the second core was mostly left to the compiler.

| Step | `mvn verify` in a fresh clone, on 2 cores of a busy 32-core machine |
|---|---|
| `@Tag("slow")` on the methods over 4 s, and two processes for the testkit | 17:29 |
| Also on twelve classes of recovery, topology and detour tests, and on further methods over 6 s | 12:02 |
| The same on the release, with a load average of up to 94 | 14:50 |

Each is one run, and the two parts of the first step were not timed apart. Its estimate was 13 minutes. Many classes ran slower than in the measurement, probably because each process compiles
the engine for itself, and the tagged tests no longer did that for the others.

**Decision.** Plain `mvn verify` omits the tag, and CI runs everything with `-Pall-tests`. `-Dtest` activates that profile too, since a replay command would otherwise pass
without running its test. One test each of the Kafka source, the MQTT source, the OPC UA sink and the example stays untagged, as do two of the simulator's.

**Cost.** A developer's `mvn verify` no longer runs most seeded fault tests.

## Type checks

CI type-checked only the clients' packages, the console and one script. Checking the tests and scripts too found one defect: `endpoints_6_restart_fires_election_alert.py` imported two
functions that did not exist. That import also hid `endpoints_3_alerts_need_an_owner.py` from `run.py`, which omits imported modules.
