# A full stop logged the end of an overload that continued

**Found** by a model that tested 0.3.0. Each restart of all nodes gave `overload_end`, and a new start up to 1.6 s later.

**Cause.** The step of the owner time made all meters silent, and a transformer whose meters are all dark is not overloaded.

**Fix.** A view keeps its conditions while none of its sources reports, and that may be the fault of a gap or a feed.

**Cost.** None.

**Test.** `CapturedTransitionTest.aFullStopEndsNoOverload`.
