# 64 servers and 2,000 workers, with paced links and shedding

**Question.** Do they complete 95% of 600,000 update messages a second, through a checkpoint and two crashes, with no call over 2 s?
One machine cannot answer it: it has neither the 250 GB for the replicas nor the cores, and no machines of uneven speed.
