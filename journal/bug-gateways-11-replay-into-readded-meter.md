# A takeover's replay corrupted a re-added meter of another site

Found by the gateways tester, a model. A meter was removed and added again for a new device, whose counter started at 0. The replay gave it the former device's readings.

**Cause.** The replay wrote the readings of every site.

**Fix.** A result now names its partition, and `AcknowledgingSites` records which sites have acknowledged each meter. The replay omits the meters that no lost site has.

**Open.** That record is in memory, so records of an earlier process are replayed in full, as are the lost site's own meters. An owner cannot tell a former
device's readings from the history of a meter that was removed by mistake. A higher `generation` for the new device keeps its values visible.

**Cost.** 2 MiB per site in the source.

**Tests.** `PartitionReplayTest.omitsTheMetersOfOtherSitesOnlyWhereThisProcessKnowsThem`. `connectors/gateways_11_kafka_replay_into_readded_meter.py` passes, and is
expected to fail with `--restart`.
