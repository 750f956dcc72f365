# verifier-1: `verify cluster` waited for a change that needs the heal

**Found by** the release check, in both runs of 15 minutes.

**How it showed.** The runs ended after 209 s and 490 s with `NO_RECOVERY`: could not plan the changes within 60 s.

**Cause.** In half of its `move_during_cut` faults, the verifier applied a file of changes with meters of every site. As documented, that waits for the heal, which the verifier made only afterward. a99bac65 has the same code.

**Fix.** During a cut, the verifier applies the whole topology. Those moves then cover all transformers instead of a third. The seeds and all checks are unchanged, and a reviewer, a model, agreed.

**Cost.** It does not try `--changes` for the reachable side of a cut.

**Test.** The same two runs.
