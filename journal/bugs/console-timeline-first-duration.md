# A timeline row showed its first event's duration for all

**Found** by a model that tested 0.3.0 in Chromium. Outages of 91, 91 and 8 s read "at 3 of its transformers, after 8.1 s".

**Cause.** A row kept only its first event. The same mistake gave a shed and a restore, or the losses of two feeds, one row with the first one's text.

**Fix.** A row has the range of its durations. Everything else that it shows is part of its key.

**Test.** `console-lists.test.js`, "a timeline row has the range of its durations".
