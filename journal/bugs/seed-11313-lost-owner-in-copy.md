# A site's return waited for its lost nodes

**Found by** a model that ran `site-loss` seed 11313 on 8718dcdb.

**Symptom.** After a takeover, `move-site` back to new nodes had not finished after 30 s.

**Cause.** The next standby still cached each partition's owner from before the takeover. Each one's timeout failed the whole copy, which then started again.

**Fix.** `CheckpointClient` uses a cached owner only while the map lists it as a replica.

**Cost.** None.

**Test.** `SiteLossTest.theFormerStandbyCopiesAReturningSiteWithoutCallingItsLostOwners`. The seed passes.
