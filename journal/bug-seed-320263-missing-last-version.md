# Open: a site has no last version of a substation

Found by `verify simulation`, in one of the 600 seeds from 320000. In the `history` workload, site-a-1 had no version of `substation/S2-1` at 70,101 ms.

**Cause.** Not traced, and no fix was tried. It occurs with the fix of [seeds-I](bug-seeds-I-both-holders-down.md), which concerns the same promise.

**Test.** `.ci/reproductions/views/missing_last_version.py`, an expected failure.
