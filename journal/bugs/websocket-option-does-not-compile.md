# The documented WebSocket option did not compile

**Found** by a model that tested 0.3.0. With `@types/ws`, it gave TS2322.

**Cause.** The option had the type of the browser's class.

**Fix.** It declares only the members that the client uses.

**Cost.** One development dependency.

**Test.** `test/types.ts`, which `npm run check` compiles with `@types/ws`.
