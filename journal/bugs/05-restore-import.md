# A copy during a restore diverged, and a late restore overwrote pushes

Found by independent, model-run checks of the tools and of the code. `verify` failed after a server was copied while `restore`
loaded rows. A stalled `restore` that resumed after its repeat overwrote acknowledged pushes on a joiner.

**Cause.** An import overwrote all its rows if any was missing, and ignored that a copy lacks rows that its source has. The
joiner thus created rows out of order, and took a repeat for new. The replay of a snapshot file did the same.

**Fix.** An import only creates rows, and an incomplete copy skips it: those rows arrive with the scan. A late repeat therefore
changes nothing anywhere, and needs no fence. A restore that another has replaced stops at the new cluster id.

**Cost.** None.

**Tests.** `ImportTest.ACopyKeepsTheRowOrderOfItsSource` and `ImportTest.ALateRepeatOverwritesNoPush`.
