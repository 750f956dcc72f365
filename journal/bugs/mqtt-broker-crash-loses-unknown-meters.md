# A broker's crash silently lost the readings of unknown meters

Found by the connectors tester. A running MQTT source had stored 20 readings of an unknown meter at mosquitto, which was then killed and returned from an older database.
After the meter's addition, 0 of 20 were saved, and no warning was counted.

**Cause.** `UnknownBatches` forgot its batches when their connection closed, and assumed that the next one would deliver them again.

**Fix.** It keeps each payload until its acknowledgement. A batch is missing once a batch of the new connection has arrived before it, or the session has been empty for 3 s without a pending request.
The next round writes the missing batches, and publishes the readings that are still unknown. A wrong guess only causes duplicates, which owners drop.
Publishing all batches on every connection was rejected: it doubles the stored bytes, so the limit would discard readings.

**Not covered.** Readings that exist only at the broker: a stopped source's, and deferred ones that have exceeded the source's buffer. They are at the broker because memory cannot hold them, and the source has no disk.
A running source now counts the older database as [`lost_session`](mqtt-value-fresh-after-dropped-message.md).

**Test.** `UnknownBatchesTest.storesTheBatchesAgainThatARestartedBrokerLacks`. With mosquitto, the tester's case saves 20 of 20.
