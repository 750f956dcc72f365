# Two wildcard rules shed one moved transformer

**Found** by a model, in the simulator. A transformer moved from below one rule's substation to below another's, and both shed it. The former rule's shed then waited for a dispatcher.

**Cause.** A view enters a `below` with the first listing that has it, and leaves one only after two that lack it. Both rules had a state for about 5 s.

**Fix.** A rule gets no state for a view while a sibling still covers it: a rule with the same mode, field, thresholds, hold and webhook, below another view of the same type. When the sibling drops the view,
the rule continues its state, as after a renaming.

Dropping the view sooner leaves the race between two partitions' listings. Asking for the ancestors before each shed adds a round trip to every command, and the next rule would still shed again.

**Cost.** A hold that is running at the handover starts anew.

**Limit.** Rules that differ in those keys cannot continue each other's shed. Both may then shed, as they would if the move had come 5 s later.

**Test.** `WildcardRuleTest.aViewThatMovesBetweenTwoRulesIsShedOnce`.
