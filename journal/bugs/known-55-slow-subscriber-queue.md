# Frames queued at a subscriber that was short of CPU (known-55)

Found by a developer, a model, in the [scale runs](../scale-runs.md). The subscriber lagged by seconds, and read as stale. In simulation, a listener
that takes 15 to 100 ms per update lagged by 1.1 to 4.9 s.

**Cause.** The credit window shrank only while half of it was in use, and small frames never used half. Its minimum of 4 KiB also holds dozens of them.

**Fix.** A round trip that exceeds the base by 0.5 s in two successive intervals shrinks the window whatever its use, and lowers its minimum to
four frames of the recent size. The minimum rises again with that size. The lag in those simulations now stays under 1 s once the window has settled.

**Cost.** At that minimum, each frame asks for credit. The first queue still forms before the window reacts. The scale runs were not repeated.

**Test.** `LinkFlowControlTest.subscriberThatIsShortOfCpuGetsNoQueueOfSmallFrames`.
