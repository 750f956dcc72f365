# libraries-2: a fresh WebSocket copy lacked an appended field

**Found by** the libraries tester, a model.

**How it showed.** After a rolling application upgrade, a copy of an idle view lacked the new field, while HTTP showed it at the same version.

**Cause.** A node encodes the fields of its own application version. An old node sent a row of an upgraded partition without the field. The client then resumed with that version, so the upgraded node sent no row.

**Fix.** `history_id`, which is opaque to clients, includes the number of fields on the encoding node. A node with more fields sends the held version again. Withholding such rows on old nodes was rejected: their copies would be stale until the end of the upgrade.

**Cost.** One more row for each subscription after such an upgrade.

**Test.** `LinkResumeTest.aRowFromANodeWithFewerFieldsIsSentAgain`, and `recovery/libraries_2_appended_field_missing.py`.
