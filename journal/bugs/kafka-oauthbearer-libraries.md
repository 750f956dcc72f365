# SASL/OAUTHBEARER failed for lack of a library

**Found by** a model that tested 0.3.0. The Kafka source and sink exited with the name of a Jackson class.

**Cause.** kafka-clients needs Jackson 2's databind for this mechanism, and jose4j for parts of OIDC, and declares neither. The connectors' tests got both from the broker.

**Fix.** Both are runtime dependencies. A login at a real identity provider was not tested.

**Test.** `KafkaOptionsTest.theClassPathHasTheLibrariesForOauthbearer`, in the module that has the distribution's class path.

**Cost.** 2 MB in the distribution.
