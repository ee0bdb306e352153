"""Run with chainps 0.3.0, it writes the checkpoint of a job that has stopped in batch 4 of epoch 1, after its step."""

from pathlib import Path

import torch

import chainps
import chainps.torch


class Metrics:
    batch_count = 0

    def state_dict(self):
        return {"batch_count": self.batch_count}

    def load_state_dict(self, state):
        self.batch_count = state["batch_count"]


def train_model(client, stop_position=None):
    """Batch i adds the learning rate to row i of each layer, and then doubles the embedding's row."""
    options = {"client": client, "optimizer": chainps.SGD(1)}
    layers = [torch.nn.Embedding.from_pretrained(torch.zeros(6, 1), freeze=False) for _ in range(2)]
    embedding = chainps.torch.Embedding(6, 1, name="item", initializer=chainps.Zeros(), **options)
    model = torch.nn.ModuleList([embedding, chainps.torch.Dense(layers[0], name="head", **options), layers[1]])
    rows, tower, metrics = chainps.torch.Optimizer(model), torch.optim.SGD(layers[1].parameters(), 1), Metrics()
    scheduler = torch.optim.lr_scheduler.ExponentialLR(rows, 0.5)
    objects = {"model": model, "rows": rows, "tower": tower, "scheduler": scheduler, "metrics": metrics}
    job = chainps.torch.resume(client, objects, save_interval=3)
    for epoch in range(3):
        metrics.batch_count = 0
        for batch in job.iterate_batches(range(6), epoch=epoch):
            model.zero_grad()
            sum(layer(torch.tensor(batch)) for layer in model).neg().backward()
            rows.step()
            tower.step()
            metrics.batch_count += 1
            if (epoch, batch) == stop_position:
                return None
            embedding.weight.data[batch].mul_(2)
        assert metrics.batch_count == (6 if epoch >= job.epoch else 0)
        scheduler.step()
    return [layer(torch.arange(6)).flatten().tolist() for layer in model]


if __name__ == "__main__":
    assert chainps.__version__ == "0.3.0"
    with chainps.LocalCluster(ranges=4) as cluster, cluster.connect("trainer-0") as client:
        train_model(client, stop_position=(1, 4))
        client.save_checkpoint(Path(__file__).with_name("checkpoint"))
