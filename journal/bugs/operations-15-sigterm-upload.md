# SIGTERM dropped an upload (operations-15)

**Found by** the operations tester, a model.

**Symptom.** A body that ended 3 s after the signal got no response.

**Cause.** The HTTP server had 1.5 s to drain.

**Fix.** The node first waits for the POSTs that had begun. It is unready meanwhile.

**Cost.** A slow sender can delay the exit by up to 120 s, so the systemd unit allows 140 s.

**Tests.** `NodeSignalTest`, which fails without the fix.
