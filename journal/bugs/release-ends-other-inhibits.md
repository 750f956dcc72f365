# A release ended another dispatcher's inhibit

**Found** by a model that tested 0.3.0. Two tokens inhibited one rule on one transformer. Release on the first row ended both, and the rule shed.

**Cause.** A release named only a rule and a view, and the node ended every inhibit that it listed for them.

**Fix.** Inhibits show their ids, and a release names them (`InhibitSelection`). Without ids it ends only the caller's own inhibit. If that token has several with different reasons, as
when dispatchers share a token or the cluster has none, it is refused and lists them.

**Cost.** Ending somebody else's inhibit needs `--id`.

**Test.** `OperatorActionTest.aReleaseEndsOnlyTheInhibitsThatItNames` and the test after it; `console-actions.test.js`; the planted `release_ends_all_inhibits`.
