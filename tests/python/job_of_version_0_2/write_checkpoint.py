"""Run with chainps 0.2.0, it writes the checkpoint of a job that has stopped between the two pushes of batch 6."""

from pathlib import Path

import chainps
import chainps.torch

assert chainps.__version__ == "0.2.0"
with chainps.LocalCluster(ranges=4) as cluster, cluster.connect("trainer-0") as client:
    table = client.create_table("counts", 1, chainps.SGD(1))
    for batch in chainps.torch.resume(client, {}, name="counts", save_interval=4).iterate_batches(range(12)):
        table.push([batch], [[-1]])
        if batch == 6:
            break
        table.push([12 + batch], [[-1]])
    client.save_checkpoint(Path(__file__).with_name("checkpoint"))
