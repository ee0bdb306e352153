"""The local layers that an export or a published version pairs with its rows."""

import pytest
from job_support import CounterPair
from test_job_mistakes import read_saved_weights, train_and_keep_states

import chainps
from chainps._command import run_command
from chainps.torch import resume

pytestmark = pytest.mark.usefixtures("configure_torch")


def test_follower_keeps_its_version_while_the_latest_is_from_within_a_final_load(cluster, name, tmp_path):
    def publish_version():
        run_command("publish", cluster=cluster.cluster_file, output=tmp_path, count=1, job=name)

    with cluster.connect(name) as client:
        model, states = train_and_keep_states(client, name)
        client.flush()
        publish_version()
        follower = chainps.open_export(tmp_path)
        follower.load_job_state(name, {"model": (served_model := CounterPair(follower, name, False))})
        model.load_state_dict(states[0])
        publish_version()
        with pytest.warns(UserWarning, match="remains at version 1"):
            assert follower.apply_deltas() == 1
        assert served_model() == [3, 3]
        client.flush()
        publish_version()
    assert follower.apply_deltas() == 3
    assert served_model() == [1, 1]


class LaggingLayersError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=LaggingLayersError, reason="a checkpoint cannot make a job save its layers")
def test_checkpoint_has_the_layers_of_its_rows(cluster, name, tmp_path):
    with cluster.connect(name) as client, cluster.connect() as operator:
        model = CounterPair(client, name, False)
        for index in resume(client, {"model": model}).iterate_batches(range(4)):
            if index == 3:
                operator.save_checkpoint(tmp_path)
            model.increment_weights()
    if len(set(read_saved_weights(tmp_path, name))) > 1:
        raise LaggingLayersError
