# Fresh views counted a transformer twice after a merge (recheck-4)

**Found by** the recheck tester, a model.

**Symptom.** A lost change moved a transformer to another site, and a later one added a transformer. After their merge, every `region_global` view counted the first twice, and a rule shed load.

**Cause.** The merge united the links of both histories. The grid derives the inputs of `region_local` and `region_global` from the sites of a substation's transformers, which the engine cannot know.

**Fix.** The application rebuilds each merged graph, through the new `Application.rebuildGraph`. So does the removal of duplicates by `topology apply`.

The test found a second cause. A transformer lost its link to a substation that had moved, if the obsolete copy was in another partition of its site, and was then not counted.

**Cost.** An application with derived links must override the method. A view that the merge leaves without meters stays until the next `topology apply`.

**Tests.** `ConflictMergeTest` fails in four cases without the fix. `recovery/recheck_4_merge_counts_transformer_twice.py`, also with `--rollback`.
