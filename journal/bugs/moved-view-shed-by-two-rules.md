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
The new set's own mark now ends the wait, also from incomplete listings, unless the former rule would send the same commands. Until the heal, both rules could then shed the view.

**Fifth fix.** A rule with another webhook cannot restore the former rule's shed, and shed the view again. Rules are now paired by their stage: the field, the direction and the rank of the threshold.
The former rule keeps a view that it has shed, and only the new rule of that stage waits, so later stages still act. A view that only the new set marks as shared leaves the former rule of that stage, which ends the overlap of the fourth fix.

| Option | Verdict |
|---|---|
| The new rule takes the state, and restores at its own webhook | That receiver has not opened the breaker |
| The new rule takes the state, and restores at the former webhook | That receiver orders its commands by rule and view, and does not know the name |
| The new rule's shed is refused until a dispatcher has restored | Leaves the load off until then |
| The former rule keeps the view until a confirmed restore | A receiver that no longer controls the transformer would block the new rule for ever. So a failed command ends the wait too |

Only the fix was built. Its first version made a rule lose a view with two ancestors after an incomplete listing, which cleared that set's mark. The mark was then made to last while the view is in both sets
(`bothRulesKeepASharedViewAcrossANetworkPartition`).

**Sixth fix.** That caused a double shed, which a model that tested it found with real processes. During a network partition, a substation moved to another region and back, or on to a third.
An incomplete listing drops no view, so the second region's mark outlasted the move, and two marks mean two ancestors. A mark now survives a listing that lacks the view only if another set has marked the view too.

The simulator ran 17 sequences of up to three moves, a network partition and an overload, each with one webhook and with one per region. These shed the view more than once:

| Version | One webhook | One per region |
|---|---|---|
| Before the fifth fix | 0 | 14 |
| A mark lasts while the view is in both sets | 10 | 10 |
| The sixth fix | 0 | 0 |

Keeping the marks that a complete listing had confirmed was not built: the destination of a move can list completely while the former set is outdated, and lose a site afterwards.

**Cost.** A hold that is running at the handover starts anew. A shared view gets its second rules about 20 s late.

**Limit.** If the former rule's command fails, its state is `unknown` and awaits a dispatcher, and the new rule sheds an overload, as any rule does after `unknown`.
Only an ancestor's owner clears its mark. By the code, a view still gets two rules if it moves while the former set is outdated, is marked, and moves again while the second ancestor's owner is unreachable.

**Open.** A model found with real processes that renaming the former rule abandons the shed that it keeps: the state awaits a dispatcher, with a warning, and the new rule sheds again.
`RuleEditor.findRetainedSheds` finds the wildcard by the state's name. No fix was built. It would have to match the renaming exactly as `takeRenamedState` does, or the new name gets a fresh state for a view that it does not cover.
`aRenamedRuleKeepsTheShedOfAMovedView` is the expected failure.

**Test.** `WildcardRuleTest.aViewThatMovesBetweenTwoRulesIsShedOnce`, `aRuleWithOtherThresholdsContinuesTheShedOfAMovedView`, `rulesWithDifferentWebhooksNeverCoverAMovedViewTogether`,
`aShedViewThatMovesToARuleWithAnotherWebhookIsShedOnce`, `aViewThatLeavesAnUnreachableAncestorIsShedOnce`, `anInhibitOfEitherRuleCoversAShedViewThatHasMoved`,
`aViewThatMovesRepeatedlyIsShedOnceAndRestored`, `aViewThatMovesAndReturnsDuringANetworkPartitionIsShedOnce`, `aMovedViewGetsItsNewRuleWhileTheFormerAncestorIsUnreachable` and `bothRulesCoverAViewThatGetsASecondAncestorOfOneType`.
