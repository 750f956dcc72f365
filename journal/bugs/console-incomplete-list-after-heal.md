# A region's substations stayed incomplete for 30 s after a heal

**Found** by a model that tested 0.3.0 in Chromium.

**Cause.** Only a failure shortened the interval of a poll. The searches and trends, at 10 s, had the same fault. A transformer whose parents were unknown also omitted its substation without a notice.

**Fix.** `Resource` repeats any reply that lacks a site, or spans a topology change, within 3 s. Unknown parents make the list incomplete.

**Test.** `console-lists.test.js`, "an incomplete list of substations is requested again sooner".
