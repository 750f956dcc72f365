# Searches of the fallback rows took a quarter of a cold start's CPU

**Found by** the flight recordings of 4 of 120 virtual servers, in the first 6 s of `bench storm`.

**How it showed.** `FallbackService.handleFind` had 25% of all samples, and a third of the event loops'. No site was cut off.

**Cause.** A reader whose look-up takes over 350 ms asks a node of each site for a fallback row, once a second, and each such request went to every holder of that site.
In a cold start all look-ups take that long. By arithmetic, 2,000 subscribers then send each of 120 nodes 2,000 requests a second, which slows the look-ups further.

**Fix.** `FallbackSearches` lets the requests of 100 ms share one search, so a holder gets at most 10 requests a second from each node, plus one for each 1,024 views.
A holder also no longer creates streams for each view and partition.

**Test.** `FallbackRowTest.readersThatSearchTogetherShareTheRequestsToTheHolders`.

**Cost.** During a cut, a first read waits up to 100 ms longer if another reader has just asked the same node.
