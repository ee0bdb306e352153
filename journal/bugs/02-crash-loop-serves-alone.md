# Two crashes of one machine let a server acknowledge alone

**Found by** an independent, model-run check of the core.

**Symptom.** One of three machines crashed, restarted and crashed during its copy. When a second was then paused, the third
acknowledged pushes alone, and its crash lost the range.

**Cause.** The rule, and its assertion, counted crash verdicts, including those on joiners.

**Fix.** `may_serve_alone` also requires a verdict on every other server that the range lists, and the sole member syncs its entries.

**Cost.** After two crashes, a range waits if its joiner then becomes unreachable without a verdict.

**Test.** `MapDecisionTest.RepeatedCrashesOfOneMachineDoNotLetOneServeAlone`.
