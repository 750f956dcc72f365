# One invalid line ended a file of envelopes

**Found** by a model that tested 0.3.0. A `NaN` in the second of four lines left the last two unread.

**Cause.** A mapping with `records` always selected JSON, in which nothing can be found after an error.

**Fix.** `FormatSelector` selects JSON Lines if the first line is one object, or if it is truncated and an object follows without a comma. A title such as `[Export]` selects CSV.

**Cost.** The first line is buffered, up to 32 MiB. A longer one selects JSON, as before.

**Test.** `IngestFilesTest.anInvalidLineOfEnvelopesAffectsNoOther` and `readsEnvelopesThatAreNotOnePerLine`.
