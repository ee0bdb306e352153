# The removal that `status` advised gave up the last intact copy

- **Found by** an independent, model-run check of stops and managers, and by the simulator (seed 5400180003 on ad2e92b3).
- **Symptom.** With memory durability and synced ranges, all three servers crashed, and two returned with new disks. The printed `remove --accept-data-loss` named all three
  processes, and made every range lost although the third directory had every push.
- **Causes.** A removal deleted the server from its ranges' former members, and with it the right to read its files. The first fix ended there, and failed if the intact server's
  crash was detected first: the two others then got one more epoch while already dead, and only disk durability could give up an epoch.
- **Fix.** A removed server stays listed while another process has inherited its synced files. Removing all members of the last synced epoch lets the range continue from earlier files.
  The advice names the writer of readable files only once no other is left, and includes the servers that later epochs would wait for.
- **Limit.** Files that end before an index of which the managers heard are used only while the range awaits a checkpoint. Otherwise it is still reported lost, because a checkpoint is consistent.
- **Tests.** `UnsavedModel.TheAdvisedRemovalKeepsTheOneIntactDirectoryInAnyOrderOfVerdicts` and `test_removal_that_status_advises_keeps_the_one_intact_directory` run the printed command.
