# A stop during a deferral gave a re-added meter a former reading

**Found by** CI. `MqttDeferralTest.aReaddedMeterGetsNoDeferredReadingOfItsFormerDevice` counted 3 readings instead of 2, and did so in 1 of 8 repeats.

**Cause.** The source stopped after a deferred batch had arrived, and before it acknowledged the original messages. The broker sent those to the next process, without the
batch's proof of their arrival time.

**Fix.** A stopping source finishes such a transfer. With the stop directly after the batch, 3 of 3 runs failed without the fix, and 0 of 3 with it. The test is unchanged.
A crash at that moment still has the effect, like any reading that waits at the broker.
