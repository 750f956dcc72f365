# A site that survived two failures had no last version of a region (seeds-I)

Found by the simulator (history seed 6000 on 34799a18), run by the rules developer, a model. Two of a site's six nodes crashed, and the
region's owner was unreachable. The site kept serving, but a new reader got no copy of the region, against P4.

**Cause.** Only the first two relays held pinned views, also in a site with five voters, which tolerates two failures.

**Fix.** In a site of five nodes or more, all three relays hold them. Fallback rows, as of transformers, still have two holders.

**Cost.** One more link within such a site per pinned view, with five updates a second while nobody reads it. Not measured.

**Test.** `LinkFaultTest.pinnedViewSurvivesTheLossOfTwoRelaysInASiteOfFive`.
