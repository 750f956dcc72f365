# A scan counted some meters twice while others took their place

**Found** by a model that read the code, and reproduced in the simulator. The ten meters of one transformer swapped with the ten of another, in another site. Two of about 500 scans of the region then had
all 40 sources, and 40 W instead of 130 W. A shed's record of the load from such a scan lacks those meters, so their fall could justify its restore. No wrong command was reproduced.

**Cause.** Partitions activate a change one after another, and a scan reads each at another time. The rule only compared the scan's number of sources with its view's.

**Fix.** A request has the sum of the topology versions that the sender expects of the views that it names. A partition with another sum, or whose sum changes during the walk, fails the scan, which is repeated.
Links compare the same versions, so a view whose scans fail that way is withheld or stale too.

**Wrong guess.** The lead named two transformers that swap their sites. A region links its transformers by partition, so that scan already failed at the partition that had lost one.

**Cost.** 8 bytes in each request, and a look-up for each view that it names.

**Test.** `ScanTopologyTest`.
