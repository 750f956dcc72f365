# An armed rule was hidden behind another with its name (views-8)

**Found** by the views tester, a model. After a partly applied file, `/v1/rules` showed only the new shadow rule, while the former armed one
shed load.

**Cause.** The list merged by name, and took any duplicate for a moving rule.

**Fix.** It merges by name and view, and the console keys its rows so.

**Cost.** None.

**Test.** `RuleCoverageTest.rulesWithOneNameAreBothListedAfterAPartialReplacement` failed before the fix. The script passes on real
processes.
