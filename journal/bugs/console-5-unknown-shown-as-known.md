# The console reported what it did not know (console-5, parts of console-7 and console-8)

**Found by** the console tester, a model.

**Symptom.** "0 meters" for a site without a copy. A paused serving node showed every site as CUT OFF, and its lists as current
for seconds. STALE replaced INCOMPLETE. An unknown meter was headed "is stale", and a search missed the id `region/5`.

**Cause.** A missing count was added as 0. Site cards and lists ignored the state of the connection. A type prefix in a search
excluded the other types.

**Fix.** The count is unknown. While the WebSocket is silent, the sites' links are unknown and lists are stale. A list shows both
marks. Other types are searched for the whole text.

The page of the ids `.` and `..` lacked its link to the parent, because a browser removes those segments from any path. The console now encodes the slash before them, which the routes accept.
That needs another form of the request.

**Cost.** None.

**Tests.** `clients/typescript/test/console-lists.test.js`, in Chromium against a scripted node. Each case fails without its fix.
