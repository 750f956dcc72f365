# A standby's delta did not match its checksum

Seen twice by a model in the warm-up of a storm on 120 servers. The holder copied the whole checkpoint instead, so nothing was lost.

**Cause.** A late holder copies from the owners and from the other holder at once. If the second download ended first, the holder deleted its former copy, which was the base of the first one's deltas.
The simulator gives the same warning that way. The storm's logs were not compared with it. A reused buffer at the owner was the first guess, and reading found no path to it.

**Fix.** Each download retains the copy from which it has started.

**Cost.** The files of one more copy stay until that download ends.

**Test.** `StandbyReplacementTest.theBaseOfADeltaOutlastsACopyFromTheOtherHolder`.
