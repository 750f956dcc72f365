# Modules by layer

In 0.1.0 the server imported its transport from the client, the connectors imported their parsers from the server, and Raft shared a
module with the engine, so no build rule kept it from knowing about sources.

| Option | Result |
|---|---|
| Move files between modules and keep their packages | No import changes, but packages would name modules that no longer exist |
| Rename the packages too | Chosen. Only three members had to become public |
| Also rename `Credentials` and `Endpoint` | Rejected: client programs import them. They keep their packages in the lower modules, so `ArchitectureTest` selects classes by module, not by package |

Not moved yet: the simulated runtime is still in `tieline-testkit`, because `verify simulation` needs it at run time and the launcher
builds without test jars. The tests of Raft and the engine therefore lie there as well. The initializer and topology editor are still
in `tieline-engine`, and one class path still serves both the commands and the nodes.
