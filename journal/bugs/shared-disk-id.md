# Servers with one disk id were admitted

**Found by** an independent, model-run check of the core.

**Symptom.** Servers whose data directories were copies of one, as from a machine image, formed a healthy cluster with disk
durability. After a power loss its ranges never recovered.

**Cause.** A rebuild took one of the servers for the holder of all files, and no other as an independent joiner.

**Fix.** A server is not admitted while another with its disk id is heard, and `status` names both.

**Test.** `OldDisk.AServerWithTheDiskIdOfAnotherIsNotAdmitted`.
