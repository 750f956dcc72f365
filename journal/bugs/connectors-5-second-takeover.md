# Replayed Kafka records were not replayed after the next takeover

Found by the connectors tester, a model. A second site was destroyed 1 s after a replay, and 10 of 11 readings were lost.

**Cause.** `OffsetHistory` kept the time of a record's first acknowledgement, although the replay's acknowledgement had replaced it.

**Fix.** A replay lowers every mark to its start, and no mark rises until it has finished. The metadata also lists each replayed loss: with only the
latest end time, a restarted source skipped an earlier loss of which its predecessor had not heard.

**Cost.** A takeover soon after a replay repeats that replay.

**Tests.** `OffsetHistoryTest`: `aLossSoonAfterAReplayIncludesTheReplayedRecords` and `aLaterProcessReplaysAnEarlierLossThatItsPredecessorDidNotKnow`.
`connectors/kafka_second_takeover_loss.py` passes.
