# During a network partition, `--changes` could not move a meter that has a report interval

**Found by** the core tester, a model.

**How it showed.** The command exited with `waiting for the unreachable sites`, although both transformers were reachable. A whole file worked.

**Cause.** An interval is a parameter of the meter's transformer. Only the application rebuilt parameters, and it needs the whole graph for that.

**Fix.** `SourceRelinker` moves or removes the source's entry together with its link, and leaves the other entries alone, because a view may be listed with only some of its sources.
A file that states an interval still needs every site.

**Test.** `MeterChangeTest.aReportIntervalFollowsItsMeter`. The tester's script passed on real processes.
