# A node's links never saw a busy loop

A model found it by reading. A loop that is 40% busy should slow down transformers and meters, but only late timers did that.

**Cause.** A node's links run on `DetourLoop`, which inherited the interface's default CPU time of 0.

**Fix.** It delegates both of the loop's times.

**Test.** `DetourLoopTest` fails for any method of `EventLoop` that is not delegated.
