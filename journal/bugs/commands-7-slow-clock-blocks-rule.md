# One slow clock blocked a rule on overloaded transformers (commands-7)

**Found** by the commands tester, a model, in this round's fix. A meter whose clock was 2 minutes behind blocked the shed for another
transformer's overload.

**Cause.** A source that may be delayed counted like a held one, and one of those blocks a rule on a field without held sums.

**Fix.** For "above", the scan leaves out the whole field of that source's own view instead. For "below", it assumes the value that `ViewType.getMaxValue` declares: one
overload for a transformer. A last gasp that waits for its silence timeout is treated alike. The recheck tester, a model, read in the code that one such meter blocked
these rules without a `reason`; every such wait now gives `depends_on_old`.

**Cost.** "Below" on `energy_wh` stays blocked, because a hidden energy has no bound. A hold that needs the overload of the last gasp's own transformer starts after the wait.
`explain` does not name the meter.

**Test.** `OldValueRuleTest.aMeterThatMayBeDelayedDiscountsOnlyTheOverloadOfItsOwnTransformer` failed before the fix. The script passes on
real processes.
`aMeterThatMayBeDelayedHidesAtMostOneOverload`, `anUnverifiedLastGaspDiscountsOnlyTheOverloadOfItsOwnTransformer` and `aRuleThatWaitsForALastGaspHasAReason` failed before theirs.
