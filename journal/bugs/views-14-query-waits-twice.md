# Lists waited for two timeouts during a cut (views-14, and the server's part of console-7)

**Found** by the views tester and the console tester, both models. In an isolated site a query of a remote substation took up to 2.4 s, and
`/v1/rules` up to 2.9 s.

**Cause.** The query asked the other sites only after the view's owner had timed out. The list of rules first searched for each owner, and
then for a newer map.

**Fix.** The query asks the other sites once the owner is 0.4 s late, with the same deadline. Rules and decisions use the fan-out of the
feeds, which asks all replicas at once for 1.2 s.

**Cost.** A query whose owner needs over 0.4 s runs partly twice. A reply with decisions has 1.2 s instead of 2 s.

**Test.** `QueryTest.aQueryOfARemoteViewInAnIsolatedSiteTakesOneTimeout` and `RuleCoverageTest.aListDuringACutTakesOneTimeout` failed before
the fix. The script measures 1.20 to 1.23 s on real processes.
