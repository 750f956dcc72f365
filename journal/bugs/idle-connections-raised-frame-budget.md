# Idle connections raised the frame budget

A model found it while counting frames in a simulated cluster of 120 nodes. Shortly after 2,000 subscribers had connected, each node sent them 1,231 frames a second, with a budget of 400.

**Cause.** The longest wait for a frame overrides the budget, and was divided by the number of connections. A client that has probed its other two nodes stays connected to them for 5 s, and gets no frames there.
So each change of routes tripled the frames, just when the nodes were short of CPU.

**Fix.** `PublisherPool` counts only connections with channels or links.

**Test.** `DedicatedRelayTest.idleConnectionsDoNotRaiseTheFrameBudget`.
