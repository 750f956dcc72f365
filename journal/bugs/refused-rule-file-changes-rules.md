# A refused rule file removed the rules of every site

**Found** by a model that tested 0.3.0. A file with `load_percent` on a substation exited with 1, and left the cluster without rules. A file that failed for any other
reason could leave rules of both files.

**Cause.** Each partition validated its edit while it applied it, and only the view's own partition knows its percent fields.

**Fix.** Every partition first stages its part (`StagedEdit`), and validates it then. The file's policy commits it, and spreads by itself as inhibits do. The command reads back that
every partition has applied that revision completely. A dry run before the former edits would have been simpler, but a command that dies between two edits would still mix the files.

A rule whose view moves between the staging and the commit keeps its former definition until the command's next attempt.

**Cost.** No rule can change while a site is disconnected; formerly the reachable sites took the file. One more log entry and round trip per partition. A cluster that has had any rule file
now offers policies, twice a second per partition, as one with wildcard rules did.

**Test.** `RuleFileCommitTest`; the planted `refused_file_is_committed`.
