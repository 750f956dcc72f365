# Two wildcard rules shed one moved transformer

**Found** by a model, in the simulator. A transformer moved from below one rule's substation to below another's, and both shed it. The former rule's shed then waited for a dispatcher.

**Cause.** A view enters a `below` with the first listing that has it, and leaves one only after two that lack it. Both rules had a state for about 5 s.

**Fix.** A rule gets no state for a view while a sibling still covers it: a rule with the same mode, below another view of the same type. When the sibling drops the view,
the rule continues its state, as after a renaming.

Dropping the view sooner leaves the race between two partitions' listings. Asking for the ancestors before each shed adds a round trip to every command, and the next rule would still shed again.

**Second fix.** Only rules with equal thresholds, holds and webhooks were siblings at first. Excluding the others alone would have been worse than the bug: the former rule sheds, and nothing restores.
So a rule also continues a shed with other thresholds, if each of the two is the only one of its `below` with that field, direction and webhook. Stages that share a webhook are matched by their thresholds, as before.
Letting the former rule keep the view until its restore would have stopped the new rule's later stages for that long.

An application's view can have two ancestors of one type, and the second one's rules would then wait for ever. A view that stays in both sets for eight listings is marked as shared.
A single listing does not suffice: the destination of a move sees the same, and its mark would outlast a second move.

**Third fix.** A model that tested the first fix moved a shed transformer twice within 4 s. It was then in two sets when the first rule dropped it, so two rules could continue the shed, and neither did.
One edit now gives a view to the rules of one `below` only.

**Fourth fix.** The second fix caused a missing shed, which a model that tested it found. While the former `below`'s site was down, nothing dropped the view or marked it there, so the new rule never covered it.
The new set's own mark now ends the wait, also from incomplete listings, unless the former rule would send the same commands. Until the heal, both rules can then shed the view.

**Cost.** A hold that is running at the handover starts anew. A shared view gets its second rules about 20 s late.

**Limit.** A rule with another webhook cannot restore the former rule's shed, which awaits a dispatcher. It sheds too if the overload lasts, as it would if the move had come 5 s later.

**Test.** `WildcardRuleTest.aViewThatMovesBetweenTwoRulesIsShedOnce`, `aRuleWithOtherThresholdsContinuesTheShedOfAMovedView`, `rulesWithDifferentWebhooksNeverCoverAMovedViewTogether`,
`aViewThatMovesRepeatedlyIsShedOnceAndRestored`, `aMovedViewGetsItsNewRuleWhileTheFormerAncestorIsUnreachable` and `bothRulesCoverAViewThatGetsASecondAncestorOfOneType`.
