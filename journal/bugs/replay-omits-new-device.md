# A Kafka replay omitted the readings of a re-added meter's new device

Found by a developer, a model, in the fix of [gateways-11](gateways-11-replay-into-readded-meter.md). A source was paused while a meter was removed and added again. It then
saved five readings for the new device. After a takeover its replay omitted them, so they were lost.

**Cause.** `RemovalHistory` dated a removal by the offset at which the client's map showed it. Look-ups find the new meter without that map.

**Fix.** That offset is only an upper bound. `TopologyVersionPoller` reads each catalog's topology version linearizably (`catalog.topology-version`), which proves that the records
read before the request precede every later change. A record is omitted only if it provably precedes the removal, or every later change in all sites.
The removal query moved from `TielineClient` to the package `io.tieline.client.internal`.

**Without a proof**, a record may be the former device's last or the new device's first. The source writes it, which loses nothing. That affects about the last 100 ms before a
removal, if another site is unreachable or the addition follows at once, and any time in which the meter's catalog did not answer.

**Cost.** While it reads, a source sends each catalog ten requests a second. The offsets' metadata holds about half as many topology versions.

**Tests.** `PartitionReplayTest.keepsTheRecordsThatWereReadWhileTheMapMayHaveLagged` and the two after it. `connectors/gateways_11_kafka_replay_into_readded_meter.py --own-site --paused`
had 5 of 10 readings, and now has all.
