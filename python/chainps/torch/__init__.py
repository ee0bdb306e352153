"""PyTorch modules whose parameters are on the servers, and the optimizer that pushes their gradients."""

from chainps.torch.collection import EmbeddingCollection
from chainps.torch.dense import Dense
from chainps.torch.embedding import Embedding, EmbeddingBag
from chainps.torch.module import ServerModule, prefetch
from chainps.torch.optimizer import Optimizer
from chainps.torch.parameter import ServerParameter

__all__ = [
    "Dense",
    "Embedding",
    "EmbeddingBag",
    "EmbeddingCollection",
    "Optimizer",
    "ServerModule",
    "ServerParameter",
    "prefetch",
]
