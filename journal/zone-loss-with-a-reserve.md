# 256 servers with a reserve, through the loss of a zone

**Question.** Do 256 servers with a reserve keep 10,000 sessions through the loss of a zone, with no call over 2 s and no live server evicted, and are the rows right afterwards?
One machine cannot answer it: the sessions need 2.6 million connections, and their servers about 100 cores.
