# A frame above 4 MiB stopped its sender

Found earlier by reading; no path to it is known.

**Cause.** `Connection.send` threw, and an exception on the event loop stops the process. A request with such a reply could have stopped one node after another.

**Fix.** The transport logs a warning and closes that connection. The simulator still throws, so that it finds such paths.

**Cost.** None.

**Test.** `NettyLoopTest.anOversizedFrameClosesOnlyItsConnection`.
