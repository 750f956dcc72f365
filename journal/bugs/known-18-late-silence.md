# A meter turned silent late after a move or a failover (known-18)

**Found by** the simulator.

**Symptom.** A meter that stopped while it moved counted as live for as long again as its state had travelled. A failover after a lasting delay of frames lost that delay for every meter.

**Cause.** The receiver dated a state or an entry by its arrival. An earlier attempt rejected adding the round trip, which would list reporting meters as outages.

**Fix.** The coordinator of a move reads both owners' clocks, and logs the destination's time of the export with the import. Its two round trips bound that time. The wall clocks
choose within the bounds, and if they contradict them, the middle counts. At a failover, the median wall clock may add up to 1.15 s to the estimate from arrivals.
A first limit of 1 s omitted the age of the last entry, up to one tick, so a delay of 0.9 s was lost at some phases of the tick.

With wrong wall clocks as well, an asymmetric delay stays unmeasurable.

**Cost.** An import waits for the destination's token. A forward step of the median clock of under 1.15 s during a failover makes silence that much earlier. A new change command.

**Tests.** `OwnerTimeTest.theTransferOfAMovingMeterCountsTowardItsSilence` was 566 ms late without the fix, and `aLastingDelayOfFramesBeforeAFailoverCounts` 220 to 996 ms.
`aTakeoverAfterACancelledMoveCountsTheWholeOutage` checks a lead that [history-10](history-10-false-outage-after-move.md) had already removed.
