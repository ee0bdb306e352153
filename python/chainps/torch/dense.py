"""Small dense modules whose parameters are on the servers."""

import warnings
from typing import Any

import torch

from chainps.client import Client
from chainps.errors import InvalidArgumentError
from chainps.optimizers import SGD, Optimizer
from chainps.table import Ids
from chainps.torch.initialization import UNINITIALIZED, initialize_once
from chainps.torch.module import Selection, ServerModule
from chainps.torch.parameter import ServerParameter


class Dense(ServerModule):
    """Stores each parameter of `module` in the tensor `{name}.{parameter name}`, and pulls all in each forward pass.

    The first worker's values initialize the tensors. Buffers, such as batch normalization statistics, stay local.
    """

    def __init__(self, module: torch.nn.Module, *, client: Client, name: str, optimizer: Optimizer = SGD()) -> None:
        super().__init__(client)
        parameters = dict(module.named_parameters(prefix=name))
        if not parameters or any(isinstance(parameter, ServerParameter) for parameter in parameters.values()):
            raise InvalidArgumentError(f"module {name!r} must have parameters, and none that is already on the servers")
        self.module = module
        self._server_parameters = [
            ServerParameter.convert_in_place(
                parameter, client.create_tensor(tensor_name, parameter.shape, optimizer, UNINITIALIZED)
            )
            for tensor_name, parameter in parameters.items()
        ]
        initialize_once(client, name, [{parameter.table: (None, parameter) for parameter in self._server_parameters}])
        self.pull_parameters()

    def forward(self, *args: Any, **kwargs: Any) -> Any:
        self.pull_parameters()
        return self.module(*args, **kwargs)

    @torch.inference_mode(False)  # Inference tensors could not be trained later.
    def pull_parameters(self) -> None:
        """Updates the parameters of `module` from the servers."""
        _, values = self._fetch_rows(None)
        for parameter in self._server_parameters:
            # Copying in place would invalidate the graph of an earlier forward pass.
            parameter.data = torch.from_numpy(values[parameter.table].reshape(parameter.shape)).to(parameter)

    def _select_rows(self, input: Ids) -> Selection:
        return Selection({parameter.table: None for parameter in self._server_parameters})

    def _save_to_state_dict(self, *args: Any, **kwargs: Any) -> None:
        self._prefetches.clear()
        self.pull_parameters()

    def _load_from_state_dict(self, state_dict: dict[str, Any], prefix: str, *args: Any, **kwargs: Any) -> None:
        if keys := [key for key, _ in self.module.named_parameters(prefix + "module") if key in state_dict]:
            warnings.warn(f"the servers' values replace {keys}; overwrite them with Table.assign()", stacklevel=2)
