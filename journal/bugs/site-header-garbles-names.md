# A header garbled the names of sites

**Found** by a model that tested 0.3.0. `Tieline-Unreachable-Sites` had `?ód?` for `Łódź`, and `Ost, 2` read as two sites.

**Cause.** The raw names were joined.

**Fix.** Each is percent-encoded.

**Cost.** A client must decode the names.

**Test.** `SiteHeaderTest`.
