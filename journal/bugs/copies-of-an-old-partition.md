# Three faults in the copies of an old partition

| Fault | Found by | Fix | Test |
|---|---|---|---|
| At each copy, an incomplete standby compared every missing segment with every listed one: 1.8M steps in one task, per partition | The [aged partition](../aged-partition.md) | It lists the released files once: 0.2M steps | `AgedPartitionWorkTest` |
| An empty node fetched all events and samples as recent ones, without the rate limit and in the slots that look-ups need. Their file names have no time | A model that read 0.3.0 | It uses their saved times | `SegmentFetchTest.anEmptyNodeFetchesOldEventsAtTheLimitedRate` |
| One timeout of a download's only source discarded the partial file | The same | A source that has delivered a chunk since the last failure gets another attempt | `SegmentFetchTest.aDownloadContinuesAfterATimeoutOfItsOnlySource` |

**Cost.** A download whose source dies midway fails up to 2 s later.
