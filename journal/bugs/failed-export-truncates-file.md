# A failed export truncated the former file

Found by a model that ran `topology export --force` onto a full disk.

**Cause.** The file was truncated and then written. So were those of `topology generate --force`, a certificate, and the history of `verify cluster`.

**Fix.** All go through `FileReplacer`, which renames a synced temporary file, as keys and tokens already did. A certificate is written before its key is replaced.

**Cost.** Replacing a file needs write access to its directory, and room for both versions. The new file belongs to the user who runs the command.

**Test.** `TopologyOutputTest`.
