"""Times one worker's step with 26 categorical features, for each way to write the model. See docs/performance.md."""

import argparse
from collections.abc import Callable, Iterable

import numpy as np
import torch
from python_overhead import BATCH_COUNT, Step, compare_steps

import chainps
from chainps.torch import Embedding, EmbeddingCollection, Optimizer

# As in click logs, the features have from ten to a million values, and a few values of each are frequent.
ID_COUNTS = {f"feature_{index}": int(count) for index, count in enumerate(np.geomspace(10, 1_000_000, 26))}

Batch = dict[str, torch.Tensor]


class SeparateLookups(torch.nn.Module):
    """A model that calls each embedding by itself, as one written for torch.nn does."""

    def __init__(self, embeddings: torch.nn.ModuleDict, computes_ids: bool) -> None:
        super().__init__()
        self.embeddings, self.computes_ids = embeddings, computes_ids

    def forward(self, batch: Batch) -> list[torch.Tensor]:
        return [
            self.embeddings[name](ids % ID_COUNTS[name] if self.computes_ids else ids) for name, ids in batch.items()
        ]


def generate_batch(batch_size: int) -> Batch:
    """Draws each id with a probability that is inversely proportional to its rank."""
    return {name: (count ** torch.rand(batch_size)).long() - 1 for name, count in ID_COUNTS.items()}


def make_torch_step(look_up: Callable[[int], Iterable[torch.Tensor]], optimizer: torch.optim.Optimizer) -> Step:
    gradients = [torch.ones_like(output) for output in look_up(0)]

    def run_step(batch_index: int) -> None:
        optimizer.zero_grad()
        torch.autograd.backward(list(look_up(batch_index)), gradients)
        optimizer.step()

    return run_step


def make_steps(client: chainps.Client, batch_size: int, dim: int) -> dict[str, Step]:
    batches = [generate_batch(batch_size) for _ in range(BATCH_COUNT)]
    matrices = [torch.stack(list(batch.values()), 1) for batch in batches]
    merged_batches = [matrix + (torch.arange(len(ID_COUNTS)) << 32) for matrix in matrices]
    merged = Embedding(None, dim, client=client, name="merged")
    remote = EmbeddingCollection(
        {name: Embedding(count, dim, client=client, name=name) for name, count in ID_COUNTS.items()}
    )
    local = torch.nn.ModuleDict(
        {name: torch.nn.Embedding(count, dim, sparse=True) for name, count in ID_COUNTS.items()}
    )
    tables, gradients = [client.get_table(name) for name in ID_COUNTS], np.ones((batch_size, dim), np.float32)

    def run_client_step(batch_index: int) -> None:
        ids = {table: batches[batch_index][table.name].numpy() for table in tables}
        client.pull(ids)
        client.push({table: (ids[table], gradients) for table in tables})

    def call_with_columns(batch_index: int) -> Iterable[torch.Tensor]:
        return [module(matrices[batch_index][:, index]) for index, module in enumerate(remote.values())]

    def call_with_prefetch(batch_index: int) -> Iterable[torch.Tensor]:
        remote.prefetch(batches[(batch_index + 1) % BATCH_COUNT])
        return list(remote(batches[batch_index]).values())

    optimizer, local_optimizer = Optimizer(remote), torch.optim.SGD(local.parameters(), 0.01)
    separate, computing = SeparateLookups(remote, computes_ids=False), SeparateLookups(remote, computes_ids=True)
    local_model = SeparateLookups(local, computes_ids=False)
    return {
        "Computed ids": make_torch_step(lambda index: computing(batches[index]), optimizer),
        "Separate tensors": make_torch_step(lambda index: separate(batches[index]), optimizer),
        "Columns": make_torch_step(call_with_columns, optimizer),
        "Collection": make_torch_step(lambda index: remote(batches[index]).values(), optimizer),
        "With prefetch": make_torch_step(call_with_prefetch, optimizer),
        "One table": make_torch_step(lambda index: [merged(merged_batches[index])], Optimizer(merged)),
        "Client": run_client_step,
        "torch.nn, local": make_torch_step(lambda index: local_model(batches[index]), local_optimizer),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--batch-sizes", type=int, nargs="+", default=[512, 4096])
    parser.add_argument("--dim", type=int, default=32)
    parser.add_argument("--step-count", type=int, default=20)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    torch.manual_seed(0)
    with chainps.LocalCluster(servers=4, threads=1, encryption="always") as cluster, cluster.connect() as client:
        for batch_size in arguments.batch_sizes:
            compare_steps(f"Batch of {batch_size}", make_steps(client, batch_size, arguments.dim), arguments.step_count)


if __name__ == "__main__":
    main()
