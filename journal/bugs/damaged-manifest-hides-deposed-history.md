# A damaged manifest hid or deleted a deposed history

Found by a model that tested 0.3.0. After one flipped bit in a manifest, `cluster salvage` found nothing and exited with 0. Without the manifest, the node deleted the only copy of 100 readings.

**Cause.** A corrupt manifest was ignored, and links without one were taken for an interrupted creation.

**Fix.** The manifest's temporary file now exists for as long as links are made or deleted, and only it lets a node delete links. Any other history is rebuilt from its id and its links.
The id lacks the length of the last log file, so the replay stops at the entry that the id names, and the salvage is incomplete unless it gets there.

**Cost.** One more sync of the directory when a history is set aside. Links that a crash of 0.3.0 has just left count as a history, which `--release-incomplete` deletes.

**Test.** `SalvageTest.aHistoryWithoutItsManifestIsListedAndSalvaged`.
