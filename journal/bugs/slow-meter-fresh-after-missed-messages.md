# A slow meter's old value stayed fresh after a source had missed messages

**Found by** two models that tested 0.3.0. mosquitto lost its session and a last gasp, and 6 s later the view was `fresh` with the old 5,000 W. The same followed when a Kafka partition was added,
the meter's key moved to it, and its source crashed.

**Cause.** Both paths waited for `silent_after_ms` and assumed that every meter had then reported or become silent. A meter with a report interval has a timeout of up to three intervals.
Records that Kafka had deleted did not even cause that wait.

**Options.** Waiting for the longest timeout would keep every view stale for 45 minutes, and a source does not know that timeout. A new feed instance needs no timeout, and holds only the meters that have not reported since.

**Fix.** `FeedRestarter` starts a new instance one second after the last gap, once every earlier message is written. If such a message is saved later, as in a site that was unreachable, it restarts again.
With `--partitions`, a feed waits for a new or empty partition until that has a record and another feed, and then restarts. Restarting at the addition itself is too early: producers keep their old metadata for minutes.

**Tests.** `MessageSinkTest.confirmsNoValueFromBeforeAPossibleLossWhateverTheSilenceTimeout`, `KafkaSourceTest.confirmsNoValueFromBeforeAPartitionThatAnotherSourceReads`, `FeedRestarterTest` and `KafkaLagMonitorTest`.

**Cost.** After a possible loss, slow meters are held until their next report, and earlier last gasps are no known zeros. Sources with `--partitions` on an empty topic restart once when its partitions get records.

**Open.** With several producers, one may still use the old partitions after another has used the new one. A slow meter's value from that time stays with the former feed until its next report.
The same holds for records without keys.
