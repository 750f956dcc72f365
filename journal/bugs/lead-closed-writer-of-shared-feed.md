# A writer confirmed the events that another writer of its feed had dropped

Found by a model that read the code, and reproduced in the simulator. A Java client had two writers with one feed name, and closed one with unacknowledged events.
The other kept confirming the feed, so views without those events were fresh, against the definition of `feed_age_ms`.

**Cause.** Closing a stream discarded only the tokens that the feed held. Later tokens no longer waited for the dropped events.

**Fix.** The remaining writers continue as `NAME.ID`, and `NAME` is lost, as after the close of a single writer. Their meters move with their next reading.
Stopping the confirmations instead would have left the remaining writers' views stale for good.

**Cost.** Their dark meters stay behind the lost feed until they report, a new client resumes `NAME`, or it is retired. A lost `NAME.ID` is never resumed.

**Test.** `FeedWriterCloseTest`.
