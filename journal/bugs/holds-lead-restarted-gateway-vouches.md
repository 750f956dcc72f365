# A renamed gateway that restarted vouched for the other's dark meter

**Found** by the holds tester, a model, in one run. It repeats with HTTP gateways and with Java writers.

**Cause.** Meters that did not report after the rename stayed behind the lost feed `NAME`. A restarted gateway has no token, takes `NAME` again, and restored that feed.

**Fix.** An owner that sees a new `NAME~ID` marks `NAME`. When that feed is lost, a tick record moves its sources to the lost feed `NAME~shared`, which nobody confirms.
A renamed writer asks every partition that has sources of `NAME`, so this includes those in which it writes nothing.

**Cost.** A new tick record. A restart no longer makes the views of those dark meters fresh; `feeds retire NAME~shared` does.

**Limit.** A partition that is cut off from the rename until both gateways have stopped never sees it. For that partition one process follows another, as in
[connectors-1](connectors-1-shared-feed-name.md).

**Test.** `SharedFeedNameTest.aRenamedHttpGatewayThatRestartsDoesNotVouchForTheOther` and `aRenamedStreamThatRestartsDoesNotVouchForTheOther` failed before the fix.
The script is `views/renamed_gateway_restarts.py`.
