"""The client of chainps, a sharded, chain-replicated parameter server. `chainps.torch` holds the PyTorch modules."""

from chainps import _native
from chainps.client import Client, connect
from chainps.errors import (
    ArgumentTypeError,
    ClosedError,
    ConflictError,
    DataLossError,
    Error,
    IdOutOfRangeError,
    InvalidArgumentError,
    NotFoundError,
    PushTimeoutError,
    ResourceExhaustedError,
    RolledBackError,
    SupersededError,
    TimeoutError,
    UnauthenticatedError,
    UnsupportedOperationError,
    WrongClusterError,
)
from chainps.future import Future
from chainps.initializers import Constant, Initializer, Normal, Uniform, Zeros
from chainps.local_cluster import LocalCluster
from chainps.optimizers import SGD, Adagrad, Adam, Ftrl, Optimizer, RowWiseAdagrad
from chainps.queue import Queue, QueueBatches, QueueProgress, ShardProgress
from chainps.row_policy import RowPolicy
from chainps.snapshot import Snapshot, open_checkpoint, open_export
from chainps.table import Table

__version__ = _native.VERSION

__all__ = [
    "SGD",
    "Adagrad",
    "Adam",
    "ArgumentTypeError",
    "Client",
    "ClosedError",
    "ConflictError",
    "Constant",
    "DataLossError",
    "Error",
    "Ftrl",
    "Future",
    "IdOutOfRangeError",
    "Initializer",
    "InvalidArgumentError",
    "LocalCluster",
    "Normal",
    "NotFoundError",
    "Optimizer",
    "PushTimeoutError",
    "Queue",
    "QueueBatches",
    "QueueProgress",
    "ResourceExhaustedError",
    "RolledBackError",
    "RowPolicy",
    "RowWiseAdagrad",
    "ShardProgress",
    "Snapshot",
    "SupersededError",
    "Table",
    "TimeoutError",
    "UnauthenticatedError",
    "Uniform",
    "UnsupportedOperationError",
    "WrongClusterError",
    "Zeros",
    "connect",
    "open_checkpoint",
    "open_export",
]
