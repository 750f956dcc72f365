# `cluster set` failed while the first site was hosted (recovery-14)

Found by the recovery tester, a model. It timed out with "does not lead the catalog".

**Cause.** The request went to the host's own catalog.

**Fix.** The method name is qualified with the site.

**Cost.** None.

**Tests.** `EpochStartTest.aSettingIsCommittedToTheCatalogOfAHostedSite`. On real processes, `recovery/set_on_hosted_site.py` passes.
