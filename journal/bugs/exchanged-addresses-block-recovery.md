# Unnamed servers that exchanged their addresses blocked the recovery of the map

- **Found by** an independent, model-run check of the control plane, as a regression of [this fix](reused-address-confirms-old-map.md).
- **Symptom.** The managers and two unnamed servers lost power. Each server returned on its own directory at the other's address, and the
  managers waited for an operator.
- **Cause.** One process had to have both the default name, which is the address, and the directory of a missing server.
- **Fix.** These may be two processes. The directory alone does not count, because a copy of it may start while the original still runs.
- **What remains.** If no server has the old address, an operator is needed, as before that fix.
- **Test.** `test_unnamed_servers_exchange_their_addresses_in_a_power_loss_of_the_managers`.
