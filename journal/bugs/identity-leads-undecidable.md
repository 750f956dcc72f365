# Three leads that the owner's state cannot decide

Found by the recheck, readings and record testers, all models. Each was reproduced on a scripted partition, and stays open.
`EventIdentityTest` has the expected failures, and `IndistinguishableHistoriesTest` runs both histories of each.

## A counter jumps while its clock steps back

Its readings get `sequence_conflict` for 60 s, by `EventOrder.exceedsCounterRate`. A backlog from before an unseen reset, sent at its pace during a short outage, gives the same requests.
Saving that would show old values, and reject the meter's current readings until its counter passes them ([seeds-E](seeds-E-older-reading-shown.md)). Either answer rejects readings in one history; this one ends after a minute.

Tests: `showsACounterThatJumpsWhileItsClockStepsBack`, `rejectsACounterThatJumpedOrABacklogFromBeforeAReset`.

## A stopped or boot-relative clock resends a reading from before the upgrade

It gets `expired`, unless it is the shown one. Format 2 kept nothing of earlier values, so two histories with different first readings have equal snapshots. One request is a resend in the first,
and a new reading after a reboot in the second. Acknowledging it would lose that reading ([identity-1](identity-1-values-not-compared.md)).

Tests: `acknowledgesAResendOfAnUnsetClockFromBeforeTheUpgrade`, `answersExpiredToAResendOrARestartOfAnUnsetClockAfterTheUpgrade`.

## A replay does not restore `overload_count`

Backfill behind a newer reading never changes the transformer's power, so an overload in a lost interval is not counted. Whether a reading starts an overload depends on the readings
before it, and on those of the other meters, which the owner does not keep. Two histories with equal snapshots need the counts 1 and 2 after the same backfill.

Tests: `countsAnOverloadInBackfillThatFollowsANewerReading`, `cannotTellWhetherBackfillStartsOrContinuesAnOverload`.
