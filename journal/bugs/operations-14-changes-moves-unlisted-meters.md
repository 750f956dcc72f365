# `--changes` moved unlisted meters, and accepted look-alike ids

**Found by** the operations tester, a model (operations-14 and operations-5).

**Symptom.** After a file was applied on one side of a cut, an unrelated change moved ten meters to another region. A Cyrillic letter created a second meter. `topology apply` refused both exports.

**Cause.** `MeterChanges` gave a substation in two regions that of its last transformer, and compared only the file's own meter ids.

**Fix.** It refuses to rebuild a topology with such a substation, unless the file states its region. It checks every column of the resulting topology. The export lists the substation in one region.

**Cost.** A file of changes that adds a meter reads the whole topology.

**Tests.** `MeterChangeTest.aSubstationInTwoRegions...` and `anIdWithACyrillicLetter...`. Both scripts pass.
