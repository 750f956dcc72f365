# Libraries in a manifest's Class-Path were not archived (votes-4)

**Found by** the votes tester, a model.

**Symptom.** An upgrade changed such a library, and acknowledged events got the new effect: 120 cars instead of 90.

**Cause.** The archive took only `java.class.path`, and its loader silently took missing classes from the new version.

**Fix.** `CodeLocations` follows manifests transitively. The loader logs a warning if it takes a class from a jar that the archive should replace.

**Cost.** Larger archives.

**Tests.** `ApplicationVersionTest.archiveIncludesTheClassPathOfTheManifest`. `operations/votes_4_manifest_class_path_not_archived.py`.
