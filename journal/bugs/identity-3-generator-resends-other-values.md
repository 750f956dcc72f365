# identity-3: the load generator resent readings with other values

Found by a model, once owners compared values: `bench site-loss` ended with about 690,000 `sequence_conflict` results.

**Cause.** The product was right. The generator keeps only a tag per reading, and resent it with its meter's latest values.

**Fix.** A reading's values are a function of its meter, sequence and timestamp, so a resend computes the same ones. The mix of readings and the checks are unchanged.

**Test.** `ReadingGeneratorTest.recordsExactlyWhatItSends`. `bench site-loss --meters 100000 --sites 2` is correct with counters and with timestamps.
