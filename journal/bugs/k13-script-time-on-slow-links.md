# Scripts that call `TIME` were refused on slow links

Rank 3. Fixed.

With 75 ms on each link, every script that called `TIME` got `TRYAGAIN`, though every clock was right.

**Found by** an independent tester, a model.

**Cause.** It wanted a time that had passed and that was within 30 ms of now. No answer that has travelled for 75 ms can show that.

**Fix.** The time need only lie between the request and its reply, which the answer itself does. [Asking first](../ask-first.md) has the design and its costs.

**Test.** `cargo test --test surroundings a_script_is_told_the_time`.
