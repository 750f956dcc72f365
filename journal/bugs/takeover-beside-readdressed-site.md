# A takeover overlooked a running site with new addresses

**Found by** a model that tested 0.3.0, in one run, and reproduced on real processes.

**Symptom.** A site changed its nodes' addresses during a network partition. `take-over-site` offered to take it over, although `--url` also named one of its running nodes. With `--confirm` it would have had two owners.

**Cause.** The command took its map from the first URL that answered, and probed only the addresses in that map and in those of the other sites.

**Fix.** It merges the maps of all nodes of `--url`, so the probe uses the site's own addresses.

**Cost.** Each URL whose node is down adds its timeout.

**Limit.** If neither the command nor any other site knows an address of the site, it looks exactly like a destroyed one. `--confirm` attests that it is.

**Test.** `recovery/takeover_beside_readdressed_site.py`, on real processes, since the simulator has no URLs.
