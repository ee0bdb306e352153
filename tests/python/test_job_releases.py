"""The jobs that earlier releases have saved resume."""

from pathlib import Path

import pytest
from job_of_version_0_3.write_checkpoint import train_model
from job_of_version_0_4 import write_checkpoint as version_0_4
from job_support import read_counts
from test_job_progress import count_batches

import chainps
from chainps.torch import resume
from chainps.torch.jobs.store import JobStore

pytestmark = pytest.mark.usefixtures("configure_torch")


def restore_cluster(directory_name):
    return chainps.LocalCluster(ranges=4, restore=Path(__file__).with_name(directory_name) / "checkpoint")


def test_job_that_version_0_2_saved_continues_at_the_interrupted_push():
    with restore_cluster("job_of_version_0_2") as cluster:
        assert read_counts(cluster, "counts", 24) == [1] * 7 + [0] * 5 + [1] * 6 + [0] * 6
        with cluster.connect("trainer-0") as client:
            client.get_table("counts").assign([100], [[1]])
            job = resume(client, {}, name="counts")
            assert (job.is_new, job.epoch, job.batch_index) == (False, 0, 4)
            count_batches(client, "other")
        for stop_index in (9, None):
            with cluster.connect("trainer-0") as client:
                count_batches(client, "counts", stop_index=stop_index)
        assert read_counts(cluster, "counts", 24) == [1] * 24


@pytest.mark.filterwarnings("ignore:.*lr_scheduler.step")
def test_job_that_version_0_3_saved_continues_at_the_interrupted_write():
    with restore_cluster("job_of_version_0_3") as cluster:
        for version, stop_position in [(3, (1, 3)), (4, (2, 4)), (4, None)]:
            with cluster.connect("trainer-0") as client:
                assert JobStore(client.get_table("chainps.job/trainer-0")).version == version
                weights = train_model(client, stop_position)
    assert weights == [[10.5] * 6, [1.75] * 6, [3] * 6]


def test_jobs_over_loaders_that_version_0_4_saved_train_every_epoch():
    with restore_cluster("job_of_version_0_4") as cluster:
        for name in version_0_4.STOP_POSITIONS:
            with cluster.connect(name) as client:
                assert version_0_4.train_model(client, name) == [[13] * 4, [3] * 4], name
