# The removal that `status` advised gave up the last intact copy

- **Found by** an independent, model-run check of stops and managers.
- **Symptom.** With memory durability and synced ranges, all three servers crashed, and two returned with new disks. The printed `remove --accept-data-loss` named all three
  processes, and made every range lost although the third directory had every push.
- **Cause.** A removal deleted the server from its ranges' former members, and with it the right to read its files.
- **Fix.** A removed server stays listed while another process has its synced files, as with disk durability.
- **What remains.** The script that found it still fails. By the managers' log, the returning server's crash is detected first, so the two others get one more epoch while already dead. Its files cannot be proven to cover that epoch,
  and `is_loss_accepted()` permits a rollback only with disk durability.
- **Test.** `test_removal_that_status_advises_keeps_the_one_intact_directory`, which runs the printed command.
