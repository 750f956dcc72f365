# Python followers blocked the client's posts and links

**Found** by a model that tested the connectors of 0.3.0, with `clients/python_followers_block_links_and_posts.py`.

**Cause.** Each long poll held a thread of asyncio's default executor, which has at most 32. Posts and the look-up of the WebSocket's host waited behind them. Posts to a paused node could block that look-up too.

**Fix.** The client has its own pool of 32 threads for requests, and a thread for each long poll. With 100 followers the script's post takes 0.1 s.

**Cost.** A thread and a connection per follower.

**Test.** `test_waiting_followers_block_no_post_and_no_link`.
