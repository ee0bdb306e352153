"""Trains a DLRM with 26 tables on synthetic clicks, on a GPU if there is one. Run it again to resume after a crash.

Usage: python train_dlrm.py [--cluster data/cluster.toml] [--batch-size 16384] [--max-pending-steps 2]
"""

import argparse
import contextlib
import itertools
import time
from typing import Any, NamedTuple

import torch
from torch import nn
from torch.nn import functional

import chainps
import chainps.torch

TABLE_COUNT, NUMBER_COUNT, ZIPF_EXPONENT = 26, 13, 1.05


class Batch(NamedTuple):
    numbers: torch.Tensor
    ids: torch.Tensor  # A row for each table.
    labels: torch.Tensor

    def get_bags(self) -> dict[str, tuple[torch.Tensor, torch.Tensor]]:
        """Returns the ids and offsets for each table. Each bag has one id here, but may have any number."""
        offsets = torch.arange(len(self.labels), device=self.ids.device)
        return {f"table_{index}": (ids, offsets) for index, ids in enumerate(self.ids)}


class ClickDataset:
    """Its items are whole batches. The log odds of a click are a sum of one hidden value per id."""

    def __init__(self, batch_count: int, batch_size: int, id_count: int, device: str, first_seed: int = 0) -> None:
        self._seeds, self._batch_size, self._device = range(first_seed, first_seed + batch_count), batch_size, device
        weights = torch.arange(1, id_count + 1, device=device, dtype=torch.float64) ** -ZIPF_EXPONENT
        self._distribution = weights.cumsum(0) / weights.sum()

    def __len__(self) -> int:
        return len(self._seeds)

    def __getitem__(self, index: int) -> Batch:
        generator = torch.Generator(self._device).manual_seed(self._seeds[index])
        samples = torch.rand(TABLE_COUNT + NUMBER_COUNT + 1, self._batch_size, device=self._device, generator=generator)
        ranks = torch.searchsorted(self._distribution[:-1], samples[:TABLE_COUNT].double())
        ids = ranks * 7919 % len(self._distribution)
        numbers = samples[TABLE_COUNT:-1].T - 0.5
        hidden_values = (ids + 1000 * torch.arange(TABLE_COUNT, device=self._device)[:, None]).double().square().sin()
        return Batch(numbers, ids, (samples[-1] < (hidden_values.sum(0) / 2 + numbers[:, 0]).sigmoid()).float())


def make_layers(*sizes: int) -> list[nn.Module]:
    return [layer for pair in itertools.pairwise(sizes) for layer in (nn.Linear(*pair), nn.ReLU())]


class Tower(nn.Module):
    """The dense layers of MLPerf's DLRM, with its dot-product interaction."""

    pairs: torch.Tensor

    def __init__(self, dim: int, width: int = 1024) -> None:
        super().__init__()
        rows, columns = torch.triu_indices(TABLE_COUNT + 1, TABLE_COUNT + 1, 1)
        self.register_buffer("pairs", functional.pad(rows * (TABLE_COUNT + 1) + columns, (0, 1)))  # A multiple of 8.
        self.bottom = nn.Sequential(*make_layers(NUMBER_COUNT, width // 2, width // 4, dim))
        top_layers = make_layers(dim + len(self.pairs), width, width, width // 2, width // 4)
        self.top = nn.Sequential(*top_layers, nn.Linear(width // 4, 1))

    def forward(self, numbers: torch.Tensor, vectors: dict[str, torch.Tensor]) -> torch.Tensor:
        with torch.autocast(numbers.device.type, torch.bfloat16, enabled=numbers.is_cuda):
            dense = self.bottom(numbers)
            features = torch.stack([dense.float(), *vectors.values()], 1)
            products = (features @ features.mT).flatten(1).index_select(1, self.pairs)
            logits: torch.Tensor = self.top(torch.cat([dense, products], 1))
        return logits.squeeze(1).float()


def make_tables(client: chainps.Client, id_count: int, dim: int, optimizer: Any) -> chainps.torch.EmbeddingCollection:
    options: dict[str, Any] = {"client": client, "optimizer": optimizer, "initializer": chainps.Normal(std=0.01)}
    names = [f"table_{index}" for index in range(TABLE_COUNT)]
    return chainps.torch.EmbeddingCollection(
        {name: chainps.torch.EmbeddingBag(id_count, dim, mode="sum", name=name, **options) for name in names}
    )


def compute_auc(logits: torch.Tensor, labels: torch.Tensor) -> float:
    labels = labels[logits.argsort()].double()
    return float(((1 - labels).cumsum(0) * labels).sum() / labels.sum() / (1 - labels).sum())


def train_model(client: chainps.Client, arguments: argparse.Namespace) -> None:
    torch.manual_seed(arguments.seed)
    device, sizes = arguments.device, (arguments.batch_size, arguments.id_count, arguments.device)
    tables = make_tables(client, arguments.id_count, arguments.dim, chainps.RowWiseAdagrad(lr=0.03)).to(device)
    tower = Tower(arguments.dim, arguments.width).to(device)
    optimizers = {"rows": chainps.torch.Optimizer(tables), "adam": torch.optim.Adam(tower.parameters())}
    job = chainps.torch.resume(client, {"tower": tower, **optimizers})

    dataset = ClickDataset(arguments.steps, *sizes, first_seed=(arguments.seed + 1) << 20)
    start_time, sample_count = time.monotonic(), 0
    for batch in job.iterate_batches(dataset, prefetch=lambda batch: tables.prefetch(batch.get_bags())):
        logits = tower(batch.numbers, tables(batch.get_bags()))
        functional.binary_cross_entropy_with_logits(logits, batch.labels).backward()
        for optimizer in optimizers.values():
            optimizer.step()
            optimizer.zero_grad()
        sample_count += len(batch.labels)
    rate = sample_count / (time.monotonic() - start_time)

    with torch.no_grad():
        batch = ClickDataset(1, 32_768, *sizes[1:])[0]
        auc = compute_auc(tower(batch.numbers, tables(batch.get_bags())), batch.labels)
    print(f"{sample_count} samples on {device}, {rate:.0f} per second; AUC {auc:.4f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cluster", help="a cluster file (default: a temporary local cluster)")
    parser.add_argument("--device", default="cuda" if torch.cuda.is_available() else "cpu")
    parser.add_argument("--steps", type=int, default=300)
    parser.add_argument("--batch-size", type=int, default=2048)
    parser.add_argument("--id-count", type=int, default=1_000_000, help="of each table")
    parser.add_argument("--dim", type=int, default=64)
    parser.add_argument("--width", type=int, default=1024, help="of the widest dense layer")
    parser.add_argument("--max-pending-steps", type=int, default=2)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        cluster_file = arguments.cluster or stack.enter_context(chainps.LocalCluster()).cluster_file
        client = chainps.connect(cluster_file, "dlrm-trainer", max_pending_steps=arguments.max_pending_steps)
        train_model(stack.enter_context(client), arguments)


if __name__ == "__main__":
    main()
