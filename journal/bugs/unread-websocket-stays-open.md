# A WebSocket that never read kept its TCP connection

**Found** by a model that tested an earlier release, in one run.

**Cause.** Vert.x starts its closing timeout when the Close frame has been written. Behind a full socket buffer that never happens, so the connection and 1 MiB of output stayed until the idle timeout of 300 s.

**Fix.** `LinkSocket` closes the channel 5 s after it has decided to, past every handler.

**Test.** `SecureClusterTest.aWebSocketThatReadsNothingLosesItsConnection`.
