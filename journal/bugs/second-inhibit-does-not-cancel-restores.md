# A second inhibit did not stop a restore of all views

**Found** by a model that tested 0.3.0. With the rule inhibited, a restore of all views, and then `inhibit --all`, 17 of 20 restores followed the acknowledgement. The request also restored a view with its own inhibit.

**Cause.** The request was cancelled only when the state changed from not inhibited to inhibited.

**Fix.** The request names the inhibits that its caller listed, and overrides only those. Any other one that applies cancels it, and so does any inhibit of the single view.

**Cost.** A new log entry. A view with its own inhibit needs its own `rules restore`.

**Test.** `CommandGateTest.aSecondInhibitCancelsARestoreOfAllViews` and `aRestoreOfAllViewsOmitsAViewWithItsOwnInhibit`.
