"""A DLRM-style job: 26 embedding tables on the servers, and a tower under DistributedDataParallel.

    export TORCH_DISABLE_SHARE_RDZV_TCP_STORE=1  # Otherwise restarted ranks may dial their predecessors' ports.
    torchrun --standalone --nproc-per-node 4 --max-restarts 10 train_ranker.py --cluster data/cluster.toml

After any failure, run the same command, with any number of ranks. Every batch is applied exactly once.
"""

import argparse
import dataclasses
from pathlib import Path
from typing import Any

import torch
from torch import distributed, nn
from torch.nn.functional import binary_cross_entropy_with_logits
from torch.nn.parallel import DistributedDataParallel
from torch.utils.data import Dataset

import chainps
import chainps.torch

NUMERIC_FEATURE_COUNT = 13
ID_COUNTS = {f"feature_{index}": 4 << (index % 13) for index in range(26)}
EMBEDDING_DIM = 8
HIDDEN_DIM = 32
WARMUP_STEP_COUNT = 10


class ClickBatches(Dataset[dict[str, Any]]):
    """Generates each batch from its index, as a real dataset would read it from a file."""

    def __init__(self, batch_count: int, batch_size: int) -> None:
        self.batch_count = batch_count
        self.batch_size = batch_size

    def __len__(self) -> int:
        return self.batch_count

    def __getitem__(self, index: int) -> dict[str, Any]:
        generator = torch.Generator().manual_seed(index)
        ids = {name: torch.randint(count, (self.batch_size,), generator=generator) for name, count in ID_COUNTS.items()}
        numbers = torch.randn(self.batch_size, NUMERIC_FEATURE_COUNT, generator=generator)
        logits = numbers[:, 0] + 2 * sum(ids[f"feature_{feature}"].sin() for feature in range(4))
        return {"ids": ids, "numbers": numbers, "labels": torch.bernoulli(logits.sigmoid(), generator=generator)}


class Ranker(nn.Module):
    def __init__(self, client: chainps.Client) -> None:
        super().__init__()
        rule, initializer = chainps.Adam(lr=0.05), chainps.Normal(std=0.01)
        self.embeddings = chainps.torch.EmbeddingCollection()
        for name, id_count in ID_COUNTS.items():
            self.embeddings[name] = chainps.torch.Embedding(
                id_count, EMBEDDING_DIM, client=client, name=name, optimizer=rule, initializer=initializer
            )
        input_dim = NUMERIC_FEATURE_COUNT + len(ID_COUNTS) * EMBEDDING_DIM
        self.tower = DistributedDataParallel(
            nn.Sequential(nn.Linear(input_dim, HIDDEN_DIM), nn.ReLU(), nn.Linear(HIDDEN_DIM, 1))
        )

    def forward(self, batch: dict[str, Any]) -> torch.Tensor:
        vectors = self.embeddings(batch["ids"])  # One pull for all tables.
        return torch.squeeze(self.tower(torch.cat([batch["numbers"], *vectors.values()], dim=1)), 1)

    def prefetch_rows(self, batch: dict[str, Any]) -> None:
        self.embeddings.prefetch(batch["ids"])


@dataclasses.dataclass
class Metrics:
    """Totals over all ranks. `resume` restores any object that has the last two methods."""

    sample_count: int = 0
    loss_sum: float = 0

    def add_batch(self, sample_count: int, loss: torch.Tensor) -> None:
        totals = torch.tensor([sample_count, sample_count * loss.item()], dtype=torch.float64)
        distributed.all_reduce(totals)
        self.sample_count += int(totals[0])
        self.loss_sum += float(totals[1])

    def state_dict(self) -> dict[str, Any]:
        return dataclasses.asdict(self)

    def load_state_dict(self, state: dict[str, Any]) -> None:
        vars(self).update(state)


def compute_lr_factor(step: int) -> float:
    """A linear warm-up, followed by an inverse square root."""
    progress = (step + 1) / WARMUP_STEP_COUNT
    return float(min(progress, progress**-0.5))


def train_model(client: chainps.Client, arguments: argparse.Namespace) -> None:
    model = Ranker(client)
    row_optimizer = chainps.torch.Optimizer(model.embeddings)
    tower_optimizer = torch.optim.AdamW(model.tower.parameters(), lr=0.01)
    row_scheduler = torch.optim.lr_scheduler.LambdaLR(row_optimizer, compute_lr_factor)
    tower_scheduler = torch.optim.lr_scheduler.LambdaLR(tower_optimizer, compute_lr_factor)
    scaler = torch.amp.GradScaler("cpu", init_scale=1024)
    metrics = Metrics()

    objects = {
        "model": model,
        "row_optimizer": row_optimizer,
        "tower_optimizer": tower_optimizer,
        "row_scheduler": row_scheduler,
        "tower_scheduler": tower_scheduler,
        "scaler": scaler,
        "metrics": metrics,
    }
    job = chainps.torch.resume(client, objects, save_interval=arguments.save_interval)
    print_once(f"{distributed.get_world_size()} ranks start at batch {job.batch_index} of epoch {job.epoch}")

    dataset = ClickBatches(arguments.batches, arguments.batch_size)
    for epoch in range(job.epoch, arguments.epochs):
        for batch in job.iterate_batches(dataset, epoch=epoch, shuffle=True, prefetch=model.prefetch_rows):
            model.zero_grad()
            with torch.autocast("cpu", torch.float16):
                loss = binary_cross_entropy_with_logits(model(batch), batch["labels"])
            scaler.scale(loss).backward()
            scaler.step(row_optimizer)  # One atomic push for all tables.
            scaler.step(tower_optimizer)
            scaler.update()
            row_scheduler.step()
            tower_scheduler.step()
            metrics.add_batch(0 if job.is_padding else len(batch["labels"]), loss)
        mean_loss = metrics.loss_sum / metrics.sample_count
        print_once(f"epoch {epoch}: {metrics.sample_count} samples so far, mean loss {mean_loss:.4f}")


def print_once(message: str) -> None:
    if distributed.get_rank() == 0:
        print(message, flush=True)


def parse_count(text: str) -> int:
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"must be a positive integer, got {text!r}")
    return int(text)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cluster", type=Path, required=True, help="the cluster file")
    parser.add_argument("--epochs", type=parse_count, default=3)
    parser.add_argument("--batches", type=parse_count, default=1000, help="per epoch, for all ranks together")
    parser.add_argument("--batch-size", type=parse_count, default=256, help="per rank")
    parser.add_argument("--save-interval", type=parse_count, default=100, help="steps between saves of the tower")
    arguments = parser.parse_args()

    distributed.init_process_group("gloo")
    with chainps.connect(arguments.cluster, worker_id=f"trainer-{distributed.get_rank()}") as client:
        train_model(client, arguments)
    distributed.destroy_process_group()


if __name__ == "__main__":
    main()
