"""With release 0.4.0 on PYTHONPATH, writes the checkpoint in this directory. It has three interrupted jobs."""

from pathlib import Path

import torch

import chainps
import chainps.torch

BATCH_COUNT, EPOCH_COUNT = 4, 3
STOP_POSITIONS = {"start": (1, 0), "middle": (1, 2), "end": (1, None)}  # By job name.


class Loader:
    """A loaded state applies to the next iteration."""

    index = start_index = 0

    def __iter__(self):
        self.index, self.start_index = self.start_index, 0
        while self.index < BATCH_COUNT:
            self.index += 1
            yield self.index - 1

    def state_dict(self):
        return {"index": self.index}

    def load_state_dict(self, state):
        self.index = self.start_index = state["index"]


def train_model(client, name, stop_position=None):
    options = {"client": client, "name": name, "optimizer": chainps.SGD(1)}
    rows = chainps.torch.Embedding.from_pretrained(torch.full((BATCH_COUNT, 1), 10.0), freeze=False, **options)
    tower, loader = torch.nn.Embedding.from_pretrained(torch.zeros(BATCH_COUNT, 1), freeze=False), Loader()
    optimizers = [chainps.torch.Optimizer(rows), torch.optim.SGD(tower.parameters(), 1)]
    job = chainps.torch.resume(client, {"tower": tower}, save_interval=2)
    for epoch in range(job.epoch, EPOCH_COUNT):
        for index in job.iterate_batches(loader, epoch=epoch):
            (rows(torch.tensor(index)) + tower(torch.tensor(index))).neg().backward()
            for optimizer in optimizers:
                optimizer.step()
                optimizer.zero_grad()
            if (epoch, index) == stop_position:
                return None
        if (epoch, None) == stop_position:
            return None
    return [layer.weight.flatten().tolist() for layer in (rows, tower)]


if __name__ == "__main__":
    with chainps.LocalCluster(ranges=1) as cluster, cluster.connect() as operator:
        for job_name, position in STOP_POSITIONS.items():
            with cluster.connect(job_name) as worker:
                train_model(worker, job_name, position)
        operator.save_checkpoint(Path(__file__).resolve().with_name("checkpoint"))
