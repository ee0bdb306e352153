# A pipelined push could wait for its own successor

**Found by** a model-run simulation of pipelining workers on saturated links.

**Symptom.** Eight workers completed about one push per 5 s, on idle links.

**Cause.** A client states start times only for a few seconds after a head's notice. If that ended between two pending pushes, the later one had none, and so preceded all others in the queues.
It took the turn and could not commit before its predecessor. No push counted as older, so no manager aborted it, and only the timeout of 5 s passed the turn on.

**Fix.** A push has a start time while an earlier pending push of its session has one.

**Test.** `PushPipelineTest.APushHasAStartTimeWhileAnEarlierOneWithOneIsPending`.

**Cost.** A worker whose pipeline never drains keeps stating start times, so its commits need notices.
