# Three needless failures of local clusters

**Found by** an independent, model-run check of the documented limits.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a crash of all servers and a wipe of etcd, `up` reported the loss only after 120 s. | Its check for missing files needed a map. | The managers' verdict that no server has a map counts too, so it takes 20 s. | `test_up_reports_a_lost_model_promptly_after_etcd_was_wiped` |
| Waiting workers never reached a cluster of which one port was taken between `down` and `up`. | All managers moved with it. | Each manager keeps its address unless its own port is taken. | `test_cluster_moves_to_new_addresses_if_a_port_is_taken` |
| `down` reported a possible loss if the managers were dead and only servers from `chainps server` had the model. | It restarted managers only beside a server of its own. | It also does while an etcd member runs. If that has died too, nothing shows that such servers exist, and the report remains. | `test_down_saves_a_model_that_only_external_servers_have[managers killed]` |

None has a cost.
