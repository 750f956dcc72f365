# `skip-verification` also covered other sites and later epochs

The followups tester, a model, read it in the code, and the simulator confirmed it. After the command for a hosted site, an empty node could also vote in the host's own
groups without having reached the site that would know of a takeover.

**Cause.** A node stored only the witness's name.

**Fix.** It stores the site and the epoch that the operator saw, too.

**Cost.** A host and its hosted site each need their own command.

**Tests.** In `FormerEpochTest`: `skippingTheVerificationOfAHostedSiteKeepsTheWitnessOfItsHost` and `aSkippedVerificationCoversOnlyTheEpochThatTheOperatorSaw`. It has no script.
