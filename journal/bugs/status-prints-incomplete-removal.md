# The removal command that `status` printed did not end the wait

- **Found by:** a run of the cluster tests on an overloaded machine.
- **Symptom:** With disk durability, three servers crashed, and one old and one empty directory returned. After the printed
  `chainps remove --accept-data-loss` of the third server the ranges still waited, and `status` printed a second command.
- **Cause:** If the managers find all crashes at once and know that the files lack applied entries, a rebuild needs the removal of all
  former members. The message named only the servers that the next step of the plan waited for.
- **Fix:** The command also names the crashed servers that the plan would wait for afterwards. The rules of a rebuild are unchanged.
- **Cost:** One more plan and one copy of the map per waiting range and status call.
- **Test:** `test_operator_can_accept_the_rows_of_an_old_directory[True]`, which fails without the fix.
