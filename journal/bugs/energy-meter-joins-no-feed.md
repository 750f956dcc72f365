# A meter that sends only energy joined no feed

A model that tested 0.3.0 found it. When its gateway stopped, the meter was an outage instead of unreachable.

**Cause.** `SourceUpdater.selectStatus` left the status alone for a partial event.

**Fix.** A partial event joins its feed. It takes a source that has had a live value only from a lost instance of the same name, and holds that value. Otherwise energy readings through one gateway would hide the loss of the gateway that sends the power.

**Test.** `SparseMeterOutageTest.anEnergyReadingJoinsItsFeed` and `anEnergyReadingConfirmsNoPowerOfAnotherInstance`; the planted bug `partial_event_joins_no_feed`.

**Cost.** None.
