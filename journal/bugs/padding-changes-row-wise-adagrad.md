# The padding of a dense tensor changed `RowWiseAdagrad` and the gradient's norm

- **Found by:** an independent, model-run check of the row store, against a float64 reference.
- **Symptom:** For 257 elements, `weight_decay=0.1` gave a last element of 0.775 instead of 0.540 after 20 steps. A gradient of norm 1 was refused for "norm 16".
- **Cause:** The client padded the last block with the gradient's root mean square, which keeps the mean square but not the decayed one or the norm.
- **Fix:** Servers use the block's real length. A flag of the section selects that, which clients set from active version 5 on, so replicas of different builds
  and the replay of old logs agree.
- **Cost:** Such a tensor's blocks take their steps one at a time.
- **Test:** `test_the_padding_of_a_tensor_counts_neither_in_its_decay_nor_in_its_norm`
