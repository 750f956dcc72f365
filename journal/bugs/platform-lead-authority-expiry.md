# The certificate metric ignored the authority's expiry

**Found by** the platform tester, a model, from reading.

**How it showed.** With an authority that expires in 5 days and a node certificate that lasts 100, the node reported the later date, so no alert would fire.

**Cause.** `NodeSecurity` read only the node's own certificate.

**Fix.** `CertificateChain` follows the issuers in `certificate_file` and `ca_file`, and takes the earliest expiry. Unrelated authorities, and one whose renewal is also listed, do not count.

**Cost.** None.

**Test.** `NodeSecurityTest`.
