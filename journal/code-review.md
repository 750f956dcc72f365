# Review of the speed changes

## Problem

The changes for speed added paths that only load reaches: sorted and split batches, deferred publishing, and
checkpoints that are too large. The simulator's grid has 16 meters, so its seeds rarely or never run them. A reader who
had written none of that code therefore looked for lost data, wrong values and ages, and divergence between replicas.

## A feed's proof overtook the rows

Under a backlog the owner defers publishing for up to 150 ms, but acknowledges at once. A group's proof is computed
lazily, when a sweep first reads it, and took the feed's newest confirmation. A gateway could thus get its
acknowledgement and confirm, and a view then carried that confirmation with a row that lacked the reading. The age was
too low by as much as the gateway had been behind, until the next publication.

`SilenceAndFeedTest.feedProofWaitsForDeferredPublishing` failed on that code. A confirmation now counts from the next
publication. Freezing the feeds' proofs for as long as publishing waits was rejected: under a constant backlog it waits
nearly always, so the lazy read would never see a new confirmation.

## The simulator with small limits

To run those paths under faults, one build had these limits: 2 events in a split batch, every batch of 2 or more sorted,
stages of 2 or 3 events or rows, checkpoints of 4 bytes, input entries of 20 bytes, and publishing deferred for up to 60 ms
behind any pending batch. Seeds 1 to 1,200 had no violation in 11.8 million checked operations. They also missed the bug
above, which needs a confirmation between a publication and the first sweep after it.
