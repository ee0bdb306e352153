"""PyTorch modules whose parameters are on the servers, and the optimizer that pushes their gradients.

The modules of this directory define the public names, and the packages below it are internal. Do not move the modules:
a pickled copy of a model stores their paths.
"""

import sys

import torch

if torch.__version__ < "2.6":  # Before it, a saved state could run code despite `weights_only` (CVE-2025-32434).
    raise ImportError(f"chainps.torch requires PyTorch 2.6 or later, got {torch.__version__}")

from chainps.torch import distributed  # noqa: F401 (it registers hooks)
from chainps.torch.averaged_dense import AveragedDense
from chainps.torch.bag_collection import EmbeddingBagCollection
from chainps.torch.collection import EmbeddingCollection
from chainps.torch.dense import Dense
from chainps.torch.dense_layers import state as _dense_state
from chainps.torch.dense_layers import store as _dense_store
from chainps.torch.embedding import Embedding, EmbeddingBag
from chainps.torch.gradients import local_optimizers  # noqa: F401 (it registers hooks)
from chainps.torch.job import Job, resume
from chainps.torch.jobs import saved_job  # noqa: F401 (it registers hooks)
from chainps.torch.load_policy import keep_server_rows, overwrite_server_rows
from chainps.torch.module import ServerModule, prefetch
from chainps.torch.optimizer import Optimizer
from chainps.torch.parameter import ServerParameter

# A copy of a `Dense` keeps its layers' hooks, which the pickles of versions 0.2 and 0.3 name by these paths.
sys.modules["chainps.torch.dense_state"] = _dense_state
sys.modules["chainps.torch.dense_store"] = _dense_store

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
