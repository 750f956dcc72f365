# An invisible dialog blocked the sign-in form

**Found** by a model that tested 0.3.0 in Chromium. The token was revoked while a dialog was open.

**Cause.** The modal dialog was inside the element that signing out hides, and kept the page inert.

**Fix.** It is outside that element. Signing out closes it, unless it reports an action's result.

**Test.** `console-lists.test.js`, "the sign-in form works after a token is refused".
