# The console showed a rejected command of a wildcard rule as a shed

**Found** by a model that tested 0.3.0 in Chromium. The banner said "Load is shed", and then showed an unknown state without a name.

**Cause.** For a wildcard rule the console had only counts, in which a pending command is `shed`, and it listed only `state=shed`.

**Fix.** The filters and counts `pending` and `undelivered`. The console lists undelivered and unknown states, and names each failed delivery with its view.

**Cost.** One more request per poll and filter, while such states exist.

**Test.** The last test of `console-actions.test.js`.
