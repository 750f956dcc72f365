# The reply to an action did not state what was committed

**Found** by models that tested 0.3.0.

| Symptom | Cause | Fix |
|---|---|---|
| An inhibit at an isolated node was promised to all sites, and lost | The reply ignored that no partition had confirmed it | `ActionSubmitter` tracks each attempt. `sites_unreachable` needs one commit; otherwise `result` is `refused` or `unknown` |
| An inhibit that committed late had no `operator_action` | The event was a second entry | One entry has both |
| A release failed within 30 ms during an election | It listed the rules once | It lists again for up to 2 s while its target is missing and a site is unreachable |
| The console showed a delivered shed as failed | A second request read the committed decision, and its failure became the action's | The owner returns the decision with the commit. The console calls a failure refused only if the node says so |

**Cost.** A new log entry, and `result` in each problem.

**Test.** `OperatorActionTest` has one test for each row; `console-actions.test.js`.
