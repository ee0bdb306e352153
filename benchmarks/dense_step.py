"""Times one worker's step of a perceptron whose parameters are on the servers. See docs/performance.md."""

import argparse

import numpy as np
import torch
from python_overhead import Step, compare_steps
from torch_step import make_torch_step

import chainps
from chainps.torch import Dense, Optimizer

BATCH_SIZE = 32  # Small, so that the matrix products do not hide the other costs.
LAYER_COUNT = 4


def make_perceptron(width: int) -> torch.nn.Module:
    blocks = [torch.nn.Sequential(torch.nn.Linear(width, width), torch.nn.Tanh()) for _ in range(LAYER_COUNT)]
    return torch.nn.Sequential(*blocks)


def make_steps(client: chainps.Client, width: int) -> dict[str, Step]:
    inputs = torch.randn(BATCH_SIZE, width)
    local = make_perceptron(width)
    remote = Dense(make_perceptron(width), client=client, name=f"width_{width}", optimizer=chainps.SGD(1e-7))
    gradients = {table: np.ones(table.shape or (), np.float32) for table in remote.tables.values()}

    def run_client_step(_: int) -> None:
        client.pull(dict.fromkeys(gradients))
        client.push({table: (None, gradient) for table, gradient in gradients.items()})

    return {
        "Dense": make_torch_step(lambda _: [remote(inputs)], Optimizer(remote)),
        "Client": run_client_step,
        "torch.nn, local": make_torch_step(lambda _: [local(inputs)], torch.optim.SGD(local.parameters(), 1e-7)),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--widths", type=int, nargs="+", default=[180, 500])
    parser.add_argument("--step-count", type=int, default=20)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    with chainps.LocalCluster(servers=4, threads=1, encryption="always") as cluster, cluster.connect() as client:
        for width in arguments.widths:
            title = f"{LAYER_COUNT * (width + 1) * width} parameters"
            compare_steps(title, make_steps(client, width), arguments.step_count)


if __name__ == "__main__":
    main()
