# Resends keep every look-up slower than their timeout

**Found by** the simulator: `retention` seed 56334 on 6aab210c (`NO_RESULT`).

**How it showed.** After an outage, a gateway resent about 60 readings in requests with a timeout of 600 ms. All were soon stored, but for 90 s none got a result.

**Cause.** A look-up continues after its request has timed out, and its result was then discarded. The seed's search thread needed about 200 ms for each, and all look-ups share it in turns.
The resends therefore kept each look-up at 1 to 14 s. The key cache does not help, because it serves only readings that are not stored, and the 8,192 waiting readings that refuse backfill were never reached.
That thread is about 1,000 times slower than a real one, so a real node needs far more readings or a slow disk for this. It was not reproduced on real processes.

**Fix.** An owner keeps the stored readings that a look-up of over 250 ms has found, up to 8,192 for 8 s, and answers their resends at once (`FoundDuplicates`).
It compares all values, and keeps only what the applied state has. Faster look-ups add nothing. Rejections are not cached, because they depend on the time and on the request's kind.

Two options were rejected without a run:

- Cancelling the look-up at the timeout: a look-up that is slower than the timeout would then never save its readings.
- Refusing look-ups by their queue's delay: a few long searches would refuse the short ones, and a single slow one would still never be answered.

**Test.** `SlowSearchTest.aResendGetsTheDuplicateThatItsTimedOutRequestHasFound`. The seed passes on its commit with the fix.
