# Row-wise Adagrad took too large steps at the end of a tensor

Found by an independent, model-run check of the clients. With 257 elements and equal gradients, the last element moved 16 times as far as the others.

**Cause.** The client pads a tensor's last block with zeros, and the server averages the squared gradients of the whole block.

**Fix.** For this optimizer the client pads with the root mean square of the block's gradients, which leaves the mean unchanged.
Dividing by the true count on the server was rejected: stored logs and checkpoints would replay to other values than were served.

**Cost.** The padding of the stored block changes. Only a pull of that block by its id shows it.

**Test.** `TableTest.RowWiseAdagradAveragesOnlyOverTheElementsOfATensor`.
