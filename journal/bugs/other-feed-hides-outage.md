# Another meter's feed kept an outage out of the log

**Found** by a model that tested 0.3.0. Nine meters were silent for 40 s behind a healthy feed, while the tenth meter's feed paused every 5 s. The report counted the time as supply.

**Cause.** Each change of a transformer's number of unreachable meters restarted the silence timeout of all its meters.

**Fix.** `FeedLosses` has each source's own last loss, which moves with it.

**Cost.** 16 bytes per source once a feed has been lost, and about 2 in a snapshot.

**Test.** `CapturedTransitionTest.anotherMetersFeedHidesNoSilence`; the planted bug `other_feed_hides_silence`.
