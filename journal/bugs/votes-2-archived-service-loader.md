# An archived application version could not use ServiceLoader (votes-2)

**Found by** the votes tester, a model.

**Symptom.** With `ServiceLoader.load` in a static initializer, each upgraded node exited. In an actor type, acknowledged events silently got the new version's effect.

**Cause.** Archived code ran with the node's context class loader, which has the new version's providers. `loadVersion` did not catch the `Error`, and a `ReferenceState` discarded its exception.

**Fix.** The archive's loader is the context class loader whenever its code runs. It hides the resources of the jars that it replaces, and the archive joins the provider lists of all jars.
Any failure to load or run archived code is logged, and so is each activation without the original state. A failure to save the archive is a warning too, and no longer keeps the node from starting.

**Cost.** None measured. A node cannot tell whether the former owner threw at the same entry, so it still continues with the new code, which is how a defect is corrected.

**Tests.** `ApplicationVersionTest.archivedCodeLoadsOnlyItsOwnServiceProviders`, `failureToSaveTheArchiveIsContained` and `errorInAnArchivedInitializerIsContained`, `IncompatibleVersionTest.replayByTheNewVersionIsLogged`.
`operations/votes_2_archived_service_loader.py`, also with `--in-type`.
