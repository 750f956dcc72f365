# The readings of moved meters waited for seconds after the move

A model found it in the storm on 120 virtual servers. No meter was frozen for over 5 s, but single readings were acknowledged after up to 19 s, counted from about the start of a freeze. Their feeds were behind meanwhile.

**Cause, by reading.** After `departed`, a router searches every site for the source. During a change the id indexes are outdated, so each search asks many partitions, and a node runs one such search at a time.
Every gateway and HTTP node with a moved meter starts one in the same second. The run had no trace of those searches, so their share of the wait is not measured.

**Fix.** The origin already names a feed's destinations. `SourceForwarder` asks their owners for the new handles, on the ingest connection, and ends the waiting look-ups of all streams. The search continues beside it.
It also asks the feed's other partitions, if those are at most eight, because a dark meter reports again long after its move was announced.
That case is the suspected cause of the few `feed_behind` reads that the next run had throughout the restoration.

**Test.** `ForwardedSourceTest`, in which no search answers.

**Left.** A writer without a feed gets no destinations, and a broker source's events must pass their filter. Both still wait for the search.
