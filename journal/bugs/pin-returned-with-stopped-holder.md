# A pin returned with a holder that had missed the unpin

- **Found by** the developer of the pin files, by reading.
- **Symptom.** The checkpoint was listed as pinned again, with the files of that holder only.
- **Cause.** Its pin file looked like a pin that etcd had lost.
- **Fix.** The entry names the holders that the unpin has missed, and a removal deletes their pin files. A later pin that etcd loses still counts, by the files of the other holders.
- **Test.** `test_pin_does_not_return_with_a_holder_that_has_missed_the_unpin`.
- **Cost.** None after `upgrade --finalize`. Until then the command warns as before.
