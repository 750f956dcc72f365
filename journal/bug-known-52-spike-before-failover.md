# An unneeded spike restarted a hold after a change of owner (known-52)

**Found** in the documentation, by a model that listed the recorded limits. A meter froze at a spike, an owner changed within 6 s, and the `shed` was late.

**Cause.** Only the partitions' records show whether a frozen value was needed. They were read when the source turned held, and end with their owner.

**Fix.** A hold on a sum is scanned once a second. Each record then also gives the weight that later readings have confirmed. A sample whose condition that weight meets
cannot fail later, and is logged with an unlimited margin.

**Cost.** That scan, and a third value in each bucket of its reply.

**Second fix.** An owner could still change before that scan. It now asks its followers to record sums too. They apply and record every entry meanwhile, because they do not know
which versions were published. A new owner continues its own record if the graph, history and views are the same, and its owner time is within 0.5 s of the last request's.
Each inherited step bounds the weight for 1 s before and after its time. A record only ever shows that a spike was not needed; without one, the hold restarts.

**Failed attempts.** One lower bound for all inherited steps contained the load from before the hold. Recording during the takeover's replay loses all entries before the last checkpoint.

**Its cost.** During a hold on a sum, three replicas apply each reading instead of one. A budget per node bounds that work; its CPU time was not measured. `rule.record` is a new method.

**Open.** A minimum or maximum is recorded by scans of the sources, which followers do not run. Its hold can still restart once, and so can one on a sum in its first 2 s,
beyond the budget, or if the new owner has just started.

**Test.** `HoldRestartTest.anUnneededSpikeBeforeAChangeOfOwnerDoesNotRestartAHold` failed before the fix. `anUnneededSpikeJustBeforeAChangeOfOwnerDoesNotRestartAHold` failed before the second.
`aBrieflyNeededSpikeBeforeAChangeOfOwnerRestartsAHold` checks that a dip of 20 ms is kept. The script is `views/known_52_spike_before_failover.py`.
`anUnneededExtremeBeforeAChangeOfOwnerDoesNotRestartAHold` is the expected failure.
