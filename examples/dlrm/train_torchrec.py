"""Trains TorchRec's own DLRM with its tables on a local cluster. It needs TorchRec."""

import torch
from torch.nn import functional
from torchrec.models.dlrm import DLRM
from torchrec.modules.embedding_configs import EmbeddingBagConfig
from torchrec.sparse.jagged_tensor import KeyedJaggedTensor
from train_dlrm import NUMBER_COUNT, TABLE_COUNT, Batch, ClickDataset, compute_auc

import chainps
import chainps.torch

ID_COUNT, DIM = 100_000, 16
NAMES = [f"table_{index}" for index in range(TABLE_COUNT)]


def make_features(batch: Batch) -> KeyedJaggedTensor:
    ids = batch.ids.flatten()
    return KeyedJaggedTensor(keys=NAMES, values=ids, lengths=torch.ones_like(ids))


def main() -> None:
    device = "cuda" if torch.cuda.is_available() else "cpu"
    with chainps.LocalCluster() as cluster, cluster.connect("trainer-0", max_pending_steps=2) as client:
        configs = [EmbeddingBagConfig(name=name, num_embeddings=ID_COUNT, embedding_dim=DIM) for name in NAMES]
        tables = chainps.torch.EmbeddingBagCollection(configs, client=client, optimizer=chainps.RowWiseAdagrad(lr=0.03))
        model = DLRM(tables, NUMBER_COUNT, [64, DIM], [128, 64, 1]).to(device)
        optimizers = {"rows": chainps.torch.Optimizer(model), "adam": torch.optim.Adam(model.parameters())}
        job = chainps.torch.resume(client, {"model": model, **optimizers})

        dataset = ClickDataset(200, 1024, ID_COUNT, device, first_seed=1)
        for batch in job.iterate_batches(dataset, prefetch=lambda batch: tables.prefetch(make_features(batch))):
            logits = model(batch.numbers, make_features(batch)).squeeze(1)
            functional.binary_cross_entropy_with_logits(logits, batch.labels).backward()
            for optimizer in optimizers.values():
                optimizer.step()
            model.zero_grad()

        batch = ClickDataset(1, 8192, ID_COUNT, device)[0]
        print(f"AUC {compute_auc(model(batch.numbers, make_features(batch)).squeeze(1), batch.labels):.4f}")


if __name__ == "__main__":
    main()
