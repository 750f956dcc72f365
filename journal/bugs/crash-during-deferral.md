# A crash during a deferral can give a re-added meter a former reading (open)

**Found by** a model that reviewed the known limits of 0.3.0. [A stop](stop-during-deferral.md) at the same moment is fixed.

**Cause.** The MQTT source crashes after a deferred batch has reached the broker, and before it acknowledges the original messages. The meter is then removed and added again.
The next process gets the originals without the batch's proof of their arrival time.

**Designs considered, none built.**

| Design | Obstacle |
|---|---|
| Read the inherited batches before the main session | The batch in question is the last of up to 4 GiB, so every site would wait at each start for another site's deferred readings |
| Retain the last transfer's proof and event identities in a topic of their own | A new stored format, which some brokers do not support |

Neither closes the case. The same crash leaves messages of the last 2 s that no batch has, and those are [undecidable](../../docs/connectors.md#replaced-meters): a new device would send the same bytes.
The outcome is that of any reading that waits at the broker. It is saved as backfill, so its value is held, and a higher `generation` replaces it.

**Test.** `AmbiguousReadingTest.showsANewDeviceAfterAReadingOfItsPredecessor` has the outcome. `MessageSinkTest.checkCrashDuringDeferral` is the expected failure: a new process omits the batch's copy of the reading, and saves the message's.
