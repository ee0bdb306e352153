"""PyTorch modules whose parameters are on the servers, and the optimizer that pushes their gradients."""

import torch

if torch.__version__ < "2.3":
    raise ImportError(f"chainps.torch requires PyTorch 2.3 or later, got {torch.__version__}")

from chainps.torch import distributed, local_optimizers, saved_job  # noqa: F401 (they register hooks)
from chainps.torch.averaged_dense import AveragedDense
from chainps.torch.bag_collection import EmbeddingBagCollection
from chainps.torch.collection import EmbeddingCollection
from chainps.torch.dense import Dense
from chainps.torch.embedding import Embedding, EmbeddingBag
from chainps.torch.job import Job, resume
from chainps.torch.load_policy import keep_server_rows, overwrite_server_rows
from chainps.torch.module import ServerModule, prefetch
from chainps.torch.optimizer import Optimizer
from chainps.torch.parameter import ServerParameter

__all__ = [
    "AveragedDense",
    "Dense",
    "Embedding",
    "EmbeddingBag",
    "EmbeddingBagCollection",
    "EmbeddingCollection",
    "Job",
    "Optimizer",
    "ServerModule",
    "ServerParameter",
    "keep_server_rows",
    "overwrite_server_rows",
    "prefetch",
    "resume",
]
