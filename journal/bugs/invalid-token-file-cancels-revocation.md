# An invalid token file kept a revoked token

**Found** by a model that listed the documented limits of 0.3.0.

**Cause.** Any error kept all previous tokens, so that an edit could not lock the gateways out. Only the log said so.

**Fix.** Refusing every token would stop all ingest for a typing error. An invalid file therefore removes just the tokens whose digests it lacks or has in a comment, which needs no parser.
It must be unchanged for two reloads, because a copy in progress lacks digests too, and it must have one of the present digests, or an empty file would revoke them all.
A file that the node cannot read states nothing, so that case remains: `tieline_token_file_valid` and the alert `TielineTokenFileInvalid` report it.

**Cost.** A file that stays truncated revokes the tokens after the cut, as it already did if the cut was at a line's end.

**Test.** `TokenFileTest`.
