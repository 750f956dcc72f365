# Changing the status of many sources

**Problem.** One log entry marked all sources of a lost feed, or all that had turned silent. `LoopTaskWorkTest` allows a task 3M steps. For 95,000 meters, a lost
feed took 23M, the replay of a blackout 44M, and a burst of readings 14M.

| Option | Verdict |
|---|---|
| Sums per view and feed, so that a feed's status visits no meter | Not built. What a held source contributes is the application's choice, so every reading would call `addInput` four times instead of twice. Extremes, versions and the rules' listeners would still need the meters, and silence would gain nothing |
| The owner logs ranges of handles | Not built. A new owner would have to find out which ranges are done |
| **Each entry does a slice of a replicated sweep** | Chosen. The views' silence deadlines already say which views are due, so a large feed only makes all of them due. A feed that fits in the slice is changed at once, as before |

The owner logs the size of a slice. Entries of earlier formats thus keep their results, and the simulator can use slices of a few meters. A slice's cost must
not depend on what a replica has published, so a rescan of extremes is charged whether or not it is due.

While a sweep is pending, a lost feed keeps limiting its views' proofs, the owner's proof stays near the sweep's start, and no lost feed is restored. Without the last rule, a
last gasp that the sweep had not reached would miss the mark of its feed's return.

**Cost.** A slice takes one round of 10 ms, so by arithmetic a whole partition's feed is restored about 0.2 s later. Each large change reads every source's status once.

## Tasks were bounded by bytes

A replica applied 256 KiB of entries per task. Ticks have no length to speak of, and the test's readings have 3 B, so a follower still replayed all slices at once: 31M steps.
An entry now reports its work, and an event counts as at least 32 B. Routers send at most 12,288 events per batch, since 16,384 left a task of 4.5M steps.
The phases for a burst, a lost feed and a failover then passed.

## Not sliced

An adoption, a retirement and the return of moved sources to their feed still change all of a feed's sources in one entry. So does one view, however many sources it has.

The first slices in the simulator, of 6 to 25 meters, were too large: a sweep that ignored feeds passed 120 seeds. With 1 to 9 meters, 3 of 100 seeds catch it.
