"""A DeepFM, and the worker that trains it from a queue of Parquet files."""

import itertools
from collections.abc import Iterator
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow.parquet
import torch

import chainps
import chainps.torch

QUEUE_NAME = "clicks"
LABEL_COLUMN = "label"
BATCH_SIZE = 256
DIM = 8


class Batch(NamedTuple):
    ids: dict[str, torch.Tensor]  # By column.
    labels: torch.Tensor


def list_feature_columns(path: Path) -> list[str]:
    schema = pyarrow.parquet.read_schema(path)
    columns = [field.name for field in schema if field.name != LABEL_COLUMN and pyarrow.types.is_integer(field.type)]
    if LABEL_COLUMN not in schema.names or not columns:
        raise ValueError(f"{path} must have a column {LABEL_COLUMN!r} and integer columns, got {schema.names}")
    return columns


def read_shard(path: str, start_index: int) -> Iterator[Batch]:
    """The batches of a file must be the same in every call. A missing id becomes -1."""
    columns = list_feature_columns(Path(path))
    with pyarrow.parquet.ParquetFile(path) as file:
        batches = file.iter_batches(BATCH_SIZE, columns=[*columns, LABEL_COLUMN], use_threads=False)
        for batch in itertools.islice(batches, start_index, None):
            ids = {name: batch[name].cast("int64", safe=False).fill_null(-1).to_numpy() for name in columns}
            labels = batch[LABEL_COLUMN].to_numpy(zero_copy_only=False).astype(np.float32)
            yield Batch({name: torch.tensor(values) for name, values in ids.items()}, torch.from_numpy(labels))


class DeepFM(torch.nn.Module):
    """The first value of a row is its linear term, and the others are its factors."""

    def __init__(self, client: chainps.Client, columns: list[str]) -> None:
        super().__init__()
        optimizer, initializer = chainps.Adagrad(lr=0.05), chainps.Normal(0, 0.05)
        self.features = chainps.torch.EmbeddingCollection(
            {
                column: chainps.torch.Embedding(
                    None, 1 + DIM, client=client, name=column, optimizer=optimizer, initializer=initializer
                )
                for column in columns
            }
        )
        layers = [torch.nn.Linear(len(columns) * DIM, 128), torch.nn.ReLU(), torch.nn.Linear(128, 1)]
        self.tower = chainps.torch.AveragedDense(torch.nn.Sequential(*layers), client=client, name="tower")

    def forward(self, ids: dict[str, torch.Tensor]) -> torch.Tensor:
        vectors = self.features(ids)
        rows = torch.stack([vectors[column] for column in self.features], dim=1)
        factors = rows[:, :, 1:]
        interactions = (factors.sum(1).square() - factors.square().sum(1)).sum(1) / 2
        logits: torch.Tensor = rows[:, :, 0].sum(1) + interactions + self.tower(factors.flatten(1)).squeeze(1)
        return logits


def run_worker(cluster_file: Path, columns: list[str], losses: Connection) -> None:
    """Any number of these may run, start late or be killed. Sends the loss of each batch to `losses`."""
    torch.set_num_threads(1)
    with chainps.connect(cluster_file) as client:
        model = DeepFM(client, columns)
        optimizers = [chainps.torch.Optimizer(model), torch.optim.Adagrad(model.tower.parameters(), lr=0.02)]
        queue = client.get_queue(QUEUE_NAME)
        for batch in queue.iterate_batches(read_shard, prefetch=lambda batch: model.features.prefetch(batch.ids)):
            loss = torch.nn.functional.binary_cross_entropy_with_logits(model(batch.ids), batch.labels)
            model.zero_grad()
            loss.backward()
            for optimizer in optimizers:
                optimizer.step()
            losses.send(loss.item())


def compute_auc(model: DeepFM, path: Path) -> float:
    with torch.no_grad():
        pairs = [(model(batch.ids), batch.labels) for batch in read_shard(str(path), 0)]
    logits, labels = (torch.cat(tensors) for tensors in zip(*pairs, strict=True))
    negatives, positives = logits[labels == 0].sort().values, logits[labels != 0]
    ranks = torch.searchsorted(negatives, positives) + torch.searchsorted(negatives, positives, right=True)
    return float(ranks.double().mean() / (2 * len(negatives)))
