# The Kafka source skipped a corrupt batch for good

**Found by** a model that reviewed the known limits of 0.3.0.

**Cause.** The source skips a batch that fails its checksum, because it would stop every partition, and then committed past it. After the broker's repair, only a manual reset of the offset read those records.

**Options.** Keeping the committed offset at the batch loses nothing, but each start would read everything after it again until retention deletes it. Noting the offsets costs only the batch.

**Fix.** `CorruptRanges` keeps up to eight ranges per partition in the offset's metadata. Each start tries them once, as backfill, and forgets those that it could read.

**Test.** `KafkaSourceTest.savesACorruptBatchAtTheFirstStartAfterItsRepair`.

**Cost.** A takeover in the five minutes after such a start replays from the batch.

**Not changed.** A reading of an unknown meter is still rejected, counted and acknowledged. Keeping it for later contradicts the promise that an added meter starts empty: the source could not tell a
meter whose topology is late from a removed device that goes on reporting.
