# X55: the manual's recipe denies a sale that succeeded

Rank 1. Fixed.

**Found by** a tester (a model), who followed the manual with redis-py through pauses and kills.

**Cause.** The manual said that nil from `SET seat sold:buyer IFEQ buyer` means a lost hold. A library resends it when the reply is late, and the repeat gives nil. The seat stayed sold to a buyer who had been turned away.
The recipes with `MSETEX NX` and `HSETEX FNX` had the same flaw, and no test ran any of them.

**Fix.** The confirmation has `GET`, and accepts its own earlier result. Holds of several seats are scripts that recognise the buyer's token.

**Cost.** Programs that copied the old recipes should change.

**Test.** `tests/routing/recipes.rs` reads the recipes from `docs/commands.md`. It sends each again after a move, a pause and a kill.
