# A trend drew held values as measured load

**Found** by a model that tested 0.3.0 in Chromium. All meters of a substation were silent for 90 s, and the line stayed solid at 44 kW.

**Cause.** The chart marked only `stale` steps, and `history` calls those `degraded`.

**Fix.** Degraded steps are shaded amber, and listed below the chart. They keep their line, because a region with a few silent meters is degraded and nearly exact.

**Test.** `console-lists.test.js`, "a trend marks its degraded interval".
