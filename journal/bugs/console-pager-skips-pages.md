# Previous and then Next skipped a page

**Found** by a model that tested 0.3.0 in Chromium. Going back to a list also returned to its first page, and no list showed its page.

**Cause.** Next took the cursor of the reply that was still shown, which belonged to another page. The position lived only in the widget.

**Fix.** A reply knows its path, and counts only for that page. The position is saved in the browser's history entry. The pager shows the page's number, and no range of rows, which a cursor does not determine.

**Test.** `console-lists.test.js`, "a list keeps its page through slow replies".
