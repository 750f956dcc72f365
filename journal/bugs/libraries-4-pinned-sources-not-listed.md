# libraries-4: the list of a pinned source type was empty

**Found by** the libraries tester, a model.

**How it showed.** An application declared a source type as pinned. Its actors were readable, and `/v1/views/TYPE` listed none.

**Cause.** Pinned types are listed from the map, which names only views.

**Fix.** `ActorSchema` clears the flag for a source type, so that every user of it agrees. Refusing such a schema would stop applications that run today.

**Cost.** None.

**Test.** `ActorSchemaTest`, and `recovery/libraries_4_pinned_sources_not_listed.py`.
