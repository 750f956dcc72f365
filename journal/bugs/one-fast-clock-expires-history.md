# One fast clock expired every stored reading of a three-node site

Found by a model that tested this release's fixes, and present in 0.3.0. A node restarted 8 days ahead while it could not reach one voter, and then became the owner. All sealed readings expired within seconds.

**Cause.** Retention used the median clock, which takes the later of two samples. That is the safe choice for `timestamp_in_future`, and the unsafe one for a deletion.

**Fix.** Readings, events and samples expire by `Replica.getMajorityWallClockMs`: the time that a majority of the members has reached, with an unheard one at 0.

**Cost.** A slow clock delays the expiry while the owner has heard only that one and its own.

**Test.** `DiskLimitTest.aFastOwnerThatHasHeardOnlyOneOtherClockExpiresNothing`.
