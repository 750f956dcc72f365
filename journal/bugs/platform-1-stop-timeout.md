# platform-1: SIGTERM dropped an upload after 10 s

**Found by** the platform tester, a model.

**How it showed.** The node exited with 1 while a body was arriving.

**Cause.** operations-15 made the HTTP server wait for 120 s, but the process's own timeout stayed at 10 s. Its test waited only 4 s.

**Fix.** The process's timeout is derived from the server's.

**Cost.** A stop that hangs on a stalled disk ends after 132 s instead of 10 s.

**Test.** `NodeSignalTest`, which now waits 12 s, and `recovery/platform_1_sigterm_stop_timeout.py`.
