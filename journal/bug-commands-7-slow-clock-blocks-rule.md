# One slow clock blocked a rule on overloaded transformers (commands-7)

**Found** by the commands tester, a model, in this round's fix. A meter whose clock was 2 minutes behind blocked the shed for another
transformer's overload.

**Cause.** A source that may be delayed counted like a held one, and one of those blocks a rule on a field without held sums.

**Fix.** For "above", the scan leaves out the whole field of that source's own view instead.

**Cost.** "Below" on such a field stays blocked, because the delayed meter can hide an overload. `explain` does not name the meter.

**Test.** `OldValueRuleTest.aMeterThatMayBeDelayedDiscountsOnlyTheOverloadOfItsOwnTransformer` failed before the fix. The script passes on
real processes.

**Open.** The meter can hide at most one overload, but no application can declare that bound. A hidden energy has none, so blocking is right for
`energy_wh`. `OldValueRuleTest.aMeterThatMayBeDelayedHidesAtMostOneOverload` is the expected failure.
