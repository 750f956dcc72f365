# Confirming a hold

**Problem.** In 0.1.0 a rule acted when its view was `fresh` for the hold. One reading that spiked before its gateway stopped
stayed `fresh` for 6 s, and shed load after a hold of 4 s. In the other direction, 12.5% of silent meters blocked every command, and
each topology edit or failover restarted the hold. Of the first 34 cases of `HeldValueRuleTest` and `RuleContinuityTest`, 29 fail on 0.1.0.

## The policy

`model/hold.py` runs 20,000 seeds in which sources spike and then freeze. The cells are false commands / justified commands / their mean
delay in ms. No policy missed a command that the permanent load justified.

| Confirmation at the hold's end | When a source turns held | 2 sources | 2 sources with feeds | 4 sources |
|---|---|---|---|---|
| None | Nothing | 2,210 / 8,449 / 0 | 547 / 8,589 / 0 | 3,106 / 9,590 / 0 |
| Wait for the silence timeout | Nothing | 56 / 7,278 / 6,188 | 0 / 5,212 / 6,297 | 158 / 8,672 / 6,158 |
| Confirmed sources suffice now | Restart if it was needed | 139 / 8,260 / 271 | 2 / 8,429 / 288 | 338 / 9,276 / 424 |
| At each time, those confirmed since that time sufficed | Always restart | 0 / 7,954 / 497 | 0 / 7,631 / 933 | 0 / 8,237 / 783 |
| The same | Restart if it was needed | 0 / 8,306 / 323 | 0 / 8,430 / 292 | 0 / 9,318 / 579 |
| The same | Restart from when it was last needed | 0 / 8,450 / 294 | 0 / 8,448 / 276 | 0 / 9,677 / 491 |
| The same, in any window | The same | 0 / 8,450 / 276 | 0 / 8,448 / 276 | 0 / 9,689 / 439 |
| **Those confirmed after a window's end sufficed throughout it** | **The same** | 0 / 8,450 / 330 | 0 / 8,448 / 288 | 0 / 9,681 / 593 |

The restart does not make the third row safe: one spike freezes, a second arrives at the hold's end and suffices alone, and the rule acts
before the first turns held. So a hold keeps its lowest margin for each 100 ms of the last 12 s.

Two wrong guesses:

- The first code tested only the window at the hold's start. Readings arrive one by one, so that window begins with a margin near 0, and a
  dead gateway that the overload did not need delayed a 2 s hold to 6.2 s.
- The next counted a source at any time before its last reading. The model finds no false command in that, but it is weaker than
  the promise, and the simulator's independent check failed 29 of about 700 seeds. With the last row it failed none of 590 of them.

The code restarts a second later than the model, because the row that shows a source as held can be that late.

## Finding the unconfirmed sources

| Option | Verdict |
|---|---|
| Sums by age in every view's row | Each reading would move its value between two more fields, with or without rules. Not built |
| Subtract each rise of the held sum from the last 6 s | A feed that posts every 2 s is lost three times in that window, and is subtracted three times. Not built |
| Scan the partitions at a hold's end, and when its held sources change | Chosen. It reads the activity time that silence detection stores anyway |

A scan follows the topology's links and no remote row. Each partition reads 8,192 sources per turn of its loop, runs the application's
`addInput` on each alone, and replies with sums by (last confirmation, time of turning held). A minimum or maximum does not show
how many sources are past the threshold, so those rules scan throughout the hold, and count them.

On six local nodes in two sites, on a machine with a load average of 65 on 32 cores, a region of 330,000 meters that report every 2 s got its
command 2,144, 2,171 and 2,194 ms after the hold's end with the threshold at 80% of the load, and after 1,249 and 1,482 ms at 20%. That was the
policy of the second last row. A scan's own CPU time was not measured.

A scan sees only present values. If backfill replaces a frozen value, the owner uses the margin that the view lost in that version
instead. No scan finds a source that a topology change has removed, so the margin that the view loses with an edit is
subtracted from the samples of the last silence timeout.

## Pauses and moves

An owner logs its holds every 200 ms, with their margins merged into 8 samples, and a new owner resumes them. The entry does not make followers
evaluate views. A topology edit passes the holds on in memory.

A rule stops deciding when its view is frozen for export, and starts again at the activation in the new partition. `rules apply` used to send each
partition its whole list. That would delete a rule which had just arrived, with its shed state, so it now names the rules to remove.

A sequence is the highest of the entry's version, the median clock in 2^-20 s, and the last sequence plus 1. An id ends with 64 random bits.

## Held sources behind a slow link

A scan subtracted a held source only from the samples before it turned held at its owner. Behind a link with 364 ms of delay, the
view counted it as live for longer than a hold of 500 ms, and that margin covered two other frozen spikes: a false command in the
ground-truth simulation. The first fix extended the subtraction to the last version within the staleness timeout that changed
the held sources. With several such changes in a second it subtracted sources twice, and restarted a justified hold.
`HeldDeltas` now keeps a balance: a source's weight is pending from when it turned held until the copy's held sum has risen by as much.

A feed's proof is older than its restoration. If the feed was lost again at once, its sources were subtracted from samples that still
held them, and a gateway that flapped every 2 s with 8% of a view restarted every hold. A scan now reports the restoration, and the
decreases of the held sum show from which sample on the copy counted those sources.

After a site's rollback within a hold, no scan finds the values that were lost, although the hold had counted them. A scan that finds more
sources held for long than the view had before its change now restarts the hold. Subtracting the margin that the view lost was
not enough, since that is a net sum.

## A spike is subtracted before it arrived

Ground-truth seed 400617 failed with `MISSING_COMMAND`: live values justified a shed for 10 s, with a hold of 4 s. A scan gives only a lower bound
for the time of a frozen reading, so `Hold.subtractHeldSources` also subtracts a spike from the sample before it reached the copy. Each large
frozen spike can thus restart a hold that did not need it.

Starting the subtraction at the next matching rise of the margin was rejected by reasoning. A steady load that freezes just before another one
starts gives the same margins and the same scan, and there the earlier sample does rest on a frozen value. Telling the two apart needs the
source's previous value or the version that first contained the reading, and a scan has neither.

## Three late false commands

The independent checker found three in 16,000 seeds. Each fix only makes a hold stricter.

| Cause | Fix | Evidence |
|---|---|---|
| The credit for a restored feed also covered samples from before its loss | Only a net decrease of the held sum after the sample counts. Removing the credit would let a flapping feed block the rule again | Seed 9205598 on 5b808ea6; `HeldDeltasTest` |
| A backfilled last gasp counted as confirmed by its feed, so the frozen value that it replaced looked 300 ms old | A source that is not current is always aged by its last current event | `HeldValueRuleTest` |
| A rollback during a pause erased a frozen spike, which no scan could then find | A resumed hold loses the margin that the view lost, as after an edit | Seed 9301587; `HeldValueRuleTest` |

All three come from inferring each source's past contribution from sums. Recording a source's previous value and the time of its change
would replace those inferences, and would also fix the hold that a frozen spike restarts. It costs memory per source and was not tried.

## Records at the sources' owners

Three frozen spikes delayed the command of a 16 s hold by 7 to 11 s in `HeldValueRuleTest`, for sums and for extremes.

| Option | Verdict |
|---|---|
| Each source's previous value | Not enough without the time of arrival in the copy, and it adds a store to every reading |
| The version of the copy that first had the reading | Needs a history of versions per input on every hop |
| Subtract a spike only once the copy's proof has passed it | Accepts up to a second of frozen time |
| **During a hold, each partition records its live weight, and removes a source from that record when it turns held** | Chosen. Readings and record are on one timeline, so nothing is inferred |

A holding rule renews the recorders once a second. One for a sum reads its views' rows at each publication; one for an extreme compares
consecutive scans. Their CPU time was not measured. A partition's clock offset is known only to the scan's duration, so the rule adds each
partition's lowest value over the sample, its proof age and that duration. The bound is too low when load shifts between partitions, so it
only limits the inferred weight from above. A sample that no record covers keeps the inference.

Two false commands appeared during this work, both also in the code before it:

- Ground-truth seed 60001098: a sample kept the highest weight of any one scan. One feed was lost and returned with backfill before another
  gateway's meters turned silent, so their weights were never added. Scans now add their increases, and the record's frozen weight is a lower limit.
- The directed test for seed 9301587 still shed 3 s early when the site came back without a pause, and another held meter returned at the same
  time. A scan now reports the last outage of a partition's voters, and the hold restarts there.

Seed 63102302 found a third in the earlier code: backfill replaced frozen values just before the confirming scan, and the copy showed
their weight only after it. Records cover that. For a sample without one, the rule now applies the scan again just before it decides.

A hold of 11 s or more could restart for ever (seed 64001271). A scan clamped the age of a long-held source to the 12 s of the oldest sample,
so that sample seemed to count it as live, and lost it a second time. No check had used a hold that long with a held source.

## Holds from the stored readings

Reading each source's history from the store could have replaced the inference and the recorders, and would survive a failover. `StoreScenario` in `model/hold.py` has four
changing loads, and 5,000 seeds per column. The cells are false commands / justified commands / their mean delay in ms. A command is false unless the true loads held, apart from 2 s of failovers, as P7's check allows.

| A reading counts from | No fault | Six failovers | Clocks up to 4 s off | Both |
|---|---|---|---|---|
| **Its arrival, with pauses of up to 2 s** (the present policy) | 0 / 4,165 / 1,841 | 0 / 3,457 / 5,519 | 0 / 4,167 / 1,844 | 0 / 3,439 / 5,563 |
| Its saved time | The same | 134 / 4,051 / 1,960 | The same | 138 / 4,040 / 1,943 |
| Its timestamp | The same | 0 / 4,165 / 2,075 | 445 / 3,638 / 4,931 | 361 / 3,682 / 4,997 |
| The least favorable time that its proof allows | 0 / 2,069 / 12,715 | 0 / 2,092 / 12,304 | 0 / 2,069 / 12,843 | 0 / 2,080 / 12,243 |

The store removes the delay of failovers only by trusting something that P7 does not. Saved times stretch an old value across the gap, and a proven timestamp may be 6 s off, so spikes
that never met overlap. The safe policy is always 10 s late. The model therefore does not support the replacement, and none of these was built. Its cost was not modelled: a look-up takes
3 µs per segment and meter, against under 1 µs for a scan.

So the two late commands stay. Counting the time around a spike as a pause would close one, and forgiving more pauses the other, but each accepts more unproven time than P7's check does.
Timestamps would be safe for a fleet that declares clocks within about 100 ms, which no rule can do today.
