"""One model, built from chainps modules or from plain PyTorch, and its training loops."""

import dataclasses
import hashlib
from collections.abc import MutableSequence
from multiprocessing.synchronize import Barrier
from pathlib import Path

import numpy as np
import torch
from click_data import Dataset, count_batches, iterate_batches
from torch import nn
from torch.nn.functional import binary_cross_entropy_with_logits

import chainps
import chainps.torch

EMBEDDING_DIM = 8
EMBEDDING_STD = 0.01
HIDDEN_DIM = 32


@dataclasses.dataclass(frozen=True)
class Job:
    training_set: Dataset
    worker_count: int
    epoch_count: int
    batch_size: int
    lr: float
    seed: int

    @property
    def batch_count(self) -> int:
        return self.epoch_count * count_batches(self.training_set, self.batch_size)


class ClickModel(nn.Module):
    """A multilayer perceptron over the concatenated embeddings of all features."""

    def __init__(self, embeddings: nn.ModuleDict, head: nn.Module) -> None:
        super().__init__()
        self.embeddings = embeddings
        self.head = head

    def forward(self, ids: torch.Tensor) -> torch.Tensor:
        vectors = self.embeddings(dict(zip(self.embeddings, ids.unbind(1), strict=True)))
        return torch.squeeze(self.head(torch.cat(list(vectors.values()), dim=1)), 1)


class PlainCollection(nn.ModuleDict):
    def forward(self, inputs: dict[str, torch.Tensor]) -> dict[str, torch.Tensor]:
        return {name: self[name](ids) for name, ids in inputs.items()}


def build_head(job: Job) -> nn.Module:
    torch.manual_seed(job.seed)
    input_dim = len(job.training_set.id_counts) * EMBEDDING_DIM
    return nn.Sequential(nn.Linear(input_dim, HIDDEN_DIM), nn.ReLU(), nn.Linear(HIDDEN_DIM, 1))


def build_chainps_model(job: Job, client: chainps.Client) -> ClickModel:
    rule, initializer = chainps.Adagrad(job.lr), chainps.Normal(std=EMBEDDING_STD, seed=job.seed)
    embeddings = chainps.torch.EmbeddingCollection()
    for index, id_count in enumerate(job.training_set.id_counts):
        name = f"feature_{index}"
        embeddings[name] = chainps.torch.Embedding(
            id_count, EMBEDDING_DIM, client=client, name=name, optimizer=rule, initializer=initializer
        )
    return ClickModel(embeddings, chainps.torch.Dense(build_head(job), client=client, name="head", optimizer=rule))


def build_plain_model(job: Job) -> ClickModel:
    model = ClickModel(PlainCollection(), build_head(job))
    for index, id_count in enumerate(job.training_set.id_counts):
        model.embeddings[f"feature_{index}"] = embedding = nn.Embedding(id_count, EMBEDDING_DIM)
        nn.init.normal_(embedding.weight, std=EMBEDDING_STD)
    return model


def train_batches(
    job: Job, model: ClickModel, optimizer: torch.optim.Optimizer, batch_indices: range, losses: MutableSequence[float]
) -> None:
    batches = iterate_batches(job.training_set, job.batch_size, job.seed, batch_indices)
    for batch_index, batch in zip(batch_indices, batches, strict=True):
        optimizer.zero_grad()
        loss = binary_cross_entropy_with_logits(model(torch.from_numpy(batch.ids)), torch.from_numpy(batch.labels))
        loss.backward()
        losses[batch_index] = loss.item()
        optimizer.step()


def run_worker(
    job: Job, cluster_file: Path, worker_index: int, losses: MutableSequence[float], start_barrier: Barrier | None
) -> None:
    """Trains on this worker's share of the batches. Its only state is `last_step`, which the cluster keeps."""
    torch.set_num_threads(1)
    with chainps.connect(cluster_file, worker_id=f"trainer-{worker_index}") as client:
        model = build_chainps_model(job, client)
        optimizer = chainps.torch.Optimizer(model)
        if start_barrier is not None:
            start_barrier.wait()  # Otherwise the first worker could finish a small job before the last has started.
        batch_indices = range(worker_index, job.batch_count, job.worker_count)
        train_batches(job, model, optimizer, batch_indices[client.last_step :], losses)


@dataclasses.dataclass(frozen=True)
class Evaluation:
    auc: float
    log_loss: float
    digest: str  # Of the predictions' bits.


@torch.no_grad()
def evaluate_model(model: ClickModel, dataset: Dataset) -> Evaluation:
    logits = model(torch.from_numpy(dataset.ids))
    scores = logits.numpy()
    positives, negatives = scores[dataset.labels == 1], np.sort(scores[dataset.labels == 0])
    ranks = (negatives.searchsorted(positives, "left") + negatives.searchsorted(positives, "right")) / 2
    return Evaluation(
        auc=ranks.mean() / len(negatives),
        log_loss=binary_cross_entropy_with_logits(logits, torch.from_numpy(dataset.labels)).item(),
        digest=hashlib.sha256(scores.tobytes()).hexdigest()[:16],
    )
