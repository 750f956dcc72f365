# copies-2: the status called a slow link with TLS cut

**Found by** the copies tester, a model.

**How it showed.** With a round trip of 300 ms, `cluster status --check` always failed. This came with the fix of platform-6.

**Cause.** The ping's timeout of 800 ms closed the connection before its handshakes had ended, so every measurement began again.

**Fix.** The measurement still ends after 800 ms, but its request lasts 2 s, and the next one finds the connection open.

**Cost.** After a heal, a link can show as cut for up to 1.2 s longer.

**Test.** `HealthReportTest.aSlowLinkWithTlsIsNoCut`, and `recovery/copies_2_slow_tls_link_reported_as_cut.py`.
