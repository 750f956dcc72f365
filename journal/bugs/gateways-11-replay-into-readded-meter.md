# A takeover's replay corrupted a re-added meter of another site

Found by the gateways tester, a model. A meter was removed and added again for a new device, whose counter started at 0. The replay gave it the former device's readings.

**Cause.** The replay did not know that a record preceded its meter's removal. Nor did a restarted source that read uncommitted records again.

**First attempt.** `AcknowledgingSites` omits the meters that no lost site has acknowledged. That is in memory, and does not cover the lost site's own meters.

**Fix.** `RemovalHistory` records the offset at which the source first saw each topology version, also in the committed metadata. Before it reads across such an offset again,
it asks a node for the committed removals (`topology.removals`, from the change archive), and omits those meters below that offset, with a warning. No clock takes part.

**Limits**, from reading. An evicted offset or edit omits nothing. A backlog that is first read after the meter was added again counts for the new device.
This fix [omitted too much](replay-omits-new-device.md) while the source's map lagged.

**Cost.** Up to 1,200 bytes of metadata. After a topology change, such a read waits for one query: about 4 s while a site is unreachable.

**Tests.** `PartitionReplayTest.omitsTheRecordsBeforeAMetersRemovalAlsoAfterARestart` and `uncommittedRecordsWaitForTheRemovalsDuringARestart`.
`connectors/gateways_11_kafka_replay_into_readded_meter.py` passes with `--restart`, `--own-site` and `--restart --uncommitted`.
