# A test waited for a proof whose only request had failed

**Found** by a CI run on a busy machine: `MessageSinkTest.aLastGaspOfASkippedBacklogDoesNotReachAReaddedMeter` waited 60 s for its message's `ReceiptProof`.

**Cause.** `ReceiptProver` asks each catalog once per round, with a timeout of 2 s. After a failure, that round's messages have [no proof](../../docs/connectors.md), as documented, but the test assumed an answer.
The CI log does not show why the request failed. Pausing the nodes for 2.8 s at the test's start gave the same failure.

**Fix.** The test repeats its setup with a new sink until the proof arrives, and passes with that pause. Its assertions are unchanged.

**Not done.** A retry in the prover would prove more readings. But a late answer can raise the proof's version, and so void what another site has proved.
