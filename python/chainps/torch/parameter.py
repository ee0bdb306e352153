"""The parameters through which PyTorch sees the gradients of tables."""

import numpy as np
import torch
from numpy.typing import NDArray

from chainps.table import Table


class ServerParameter(torch.nn.Parameter):
    """Represents `table` in `Module.parameters()`, so that clipping, scaling and `zero_grad` reach its gradient.

    For a dense tensor, it holds the values of the last pull. For a sparse table, its values are meaningless, and `grad`
    has one row for each of the distinct `gradient_ids`.
    """

    table: Table
    gradient_ids: NDArray[np.int64] | None = None

    @classmethod
    def convert_in_place(cls, parameter: torch.nn.Parameter, table: Table) -> "ServerParameter":
        """Preserves the identity of `parameter`, which several modules may share."""
        parameter.__class__ = cls
        assert isinstance(parameter, cls)
        parameter.table = table
        return parameter

    def __deepcopy__(self, memo: dict[int, object]) -> torch.nn.Parameter:
        """Returns a local parameter."""
        return torch.nn.Parameter(self.detach().clone(), self.requires_grad)

    def accumulate_rows(self, ids: NDArray[np.int64], gradients: torch.Tensor) -> None:
        """Adds the `gradients` of distinct `ids` to `grad`."""
        # Rows that zero_grad(set_to_none=False) has cleared are dropped, or every later push would include them.
        if self.gradient_ids is not None and self.grad is not None and self.grad.any():
            ids, indices = find_distinct_ids(np.concatenate([self.gradient_ids, ids]))
            gradients = gradients.new_zeros(len(ids), self.table.dim).index_add_(
                0, torch.as_tensor(indices, device=self.device), torch.cat([self.grad, gradients])
            )
        if self.shape != gradients.shape:
            self.data = gradients.new_zeros(()).expand_as(gradients)  # PyTorch requires the shapes to be equal.
        self.grad = gradients
        self.gradient_ids = ids


def find_distinct_ids(ids: NDArray[np.int64]) -> tuple[NDArray[np.int64], NDArray[np.intp]]:
    """Returns the distinct ids in ascending order, and the index in those of each of the flattened `ids`."""
    return np.unique(ids.ravel(), return_inverse=True)
