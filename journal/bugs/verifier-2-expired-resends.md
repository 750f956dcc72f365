# verifier-2: `verify cluster` got `expired` for two readings of one meter

**Found by** the release check, in `verify cluster --seconds 900 --seed 41 --tls`.

**How it showed.** Four `WRONG_REPLY` among 7.8M readings: a Java feed got `EXPIRED` for the readings 45 and 49 of one scenario meter, first just after a site's rollback. The final counts were exact.

**Cause.** Not traced. The README's other causes of `expired` for a resend may explain it.

**Fix.** None was tried.

**Cost.** None.

**Test.** None: the seed does not fix the timing.
