"""Compares chainps.torch with torch.nn on a GPU. The `device` fixture also runs the code for GPUs on the CPU."""

import copy
import io
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch

import chainps
from chainps.table import pull_counts

pytest.importorskip("torch", minversion="2.6")

from torch import nn

import chainps.torch as server

pytestmark = pytest.mark.usefixtures("configure_torch")
requires_gpu = pytest.mark.skipif(not torch.cuda.is_available(), reason="requires a CUDA device")

ROW_COUNT, BATCH_SIZE, LR = 50, 32, 0.1


@pytest.fixture(params=["cpu", pytest.param("cuda", marks=requires_gpu)])
def device(request, monkeypatch):
    if request.param == "cpu":
        for module in (server.tensors.device, server.embedding):
            monkeypatch.setattr(module, "is_accelerator", lambda device: True)
    return request.param


class Model(nn.Module):
    def __init__(self, mode="sum", **options):
        super().__init__()
        modules = {"user": nn.Embedding(ROW_COUNT, 8, **options)}
        modules |= {key: nn.EmbeddingBag(ROW_COUNT, 4, mode=mode, **options) for key in ("history", "tags")}
        self.features, self.tower = nn.ModuleDict(modules), nn.Linear(16, 1)

    def forward(self, batch):
        if isinstance(self.features, server.EmbeddingCollection):
            vectors = list(self.features(batch).values())
        else:
            vectors = [self.features[key](*arguments) for key, arguments in batch.items()]
        return (self.tower(torch.cat(vectors, 1)).float() - 1).square().mean()


def make_models(client, name, device, container=server.EmbeddingCollection, is_dense=False, mode="sum", **options):
    reference = Model(mode, **options)
    model, options = copy.deepcopy(reference), options | {"client": client, "optimizer": chainps.SGD(LR)}
    model.features = container()
    for key, module in reference.features.items():
        module_class, bag_options = (server.Embedding, {}) if key == "user" else (server.EmbeddingBag, {"mode": mode})
        model.features[key] = module_class.from_pretrained(
            module.weight.detach(), freeze=False, name=f"{name}.{key}", **options, **bag_options
        )
    if is_dense:
        model.tower = server.Dense(model.tower, client=client, name=name, optimizer=chainps.SGD(LR))
    return model.to(device), reference.to(device)


def make_batch(device, dtype=torch.int64, max_length=4, is_weighted=False):
    batch = {"user": (torch.randint(ROW_COUNT, (BATCH_SIZE,), dtype=dtype).to(device),)}
    for key in ("history", "tags"):
        lengths = torch.randint(max_length + 1, (BATCH_SIZE,))
        ids = (ROW_COUNT * torch.rand(int(lengths.sum())) ** 3).to(device, dtype)
        weights = torch.rand(len(ids)).to(device) if is_weighted else None
        batch[key] = (ids, (lengths.cumsum(0) - lengths).to(device, dtype), weights)
    return batch


def move_batch(batch, device):
    return {key: tuple(None if t is None else t.to(device) for t in arguments) for key, arguments in batch.items()}


def train_model(model, batches, device, autocast_dtype=None, max_norm=None):
    optimizers = [torch.optim.SGD(model.parameters(), LR)]
    if isinstance(model.features["user"], server.Embedding):
        optimizers.insert(0, server.Optimizer(model))
    scaler = torch.amp.GradScaler(device, init_scale=64, enabled=autocast_dtype == torch.float16)
    for batch in batches:
        with torch.autocast(device, autocast_dtype, enabled=autocast_dtype is not None):
            loss = model(batch)
        scaler.scale(loss).backward()
        if max_norm is not None:
            for optimizer in optimizers:
                scaler.unscale_(optimizer)
            nn.utils.clip_grad_norm_(model.parameters(), max_norm)
        for optimizer in optimizers:
            scaler.step(optimizer)
        scaler.update()
        model.zero_grad()


def assert_equal_states(model, reference, tolerance=1e-5):
    states = (list(module.state_dict().values()) for module in (model, reference))
    torch.testing.assert_close(*states, rtol=tolerance, atol=tolerance)


@pytest.mark.parametrize(
    ("model_options", "batch_options", "loop_options"),
    [
        ({}, {"is_weighted": True}, {}),
        ({"container": nn.ModuleDict}, {"dtype": torch.int32}, {}),
        ({"mode": "mean", "padding_idx": 0}, {}, {}),
        ({"mode": "mean"}, {"dtype": torch.int32}, {}),
        ({"mode": "max"}, {}, {}),
        ({"scale_grad_by_freq": True}, {}, {}),
        ({}, {"max_length": 0}, {}),
        ({"is_dense": True}, {}, {"max_norm": 0.05}),
        ({}, {}, {"autocast_dtype": torch.bfloat16}),
        ({}, {}, {"autocast_dtype": torch.float16, "max_norm": 0.05}),
    ],
    ids=str,
)
def test_training_matches_torch_nn(client, name, device, model_options, batch_options, loop_options):
    models = make_models(client, name, device, **model_options)
    batches = [make_batch(device, **batch_options) for _ in range(4)]
    for model in models:
        train_model(model, batches, device, **loop_options)
    assert_equal_states(*models, 2e-3 if "autocast_dtype" in loop_options else 1e-5)


def test_bfloat16_client_rounds_only_in_transit(cluster, name, device):
    with cluster.connect(bfloat16=True) as client:
        models, batches = make_models(client, name, device), [make_batch(device) for _ in range(4)]
        for model in models:
            train_model(model, batches, device)
        assert_equal_states(*models, 2e-3)


def test_inputs_may_stay_on_the_host(client, name, device):
    model, reference = make_models(client, name, device)
    batches = [make_batch("cpu", is_weighted=True) for _ in range(3)]
    train_model(model, batches, device)
    train_model(reference, [move_batch(batch, device) for batch in batches], device)
    assert_equal_states(model, reference)


def test_prefetch_serves_only_equal_ids(client, name, device):
    model, reference = make_models(client, name, device)
    batch = move_batch(host_batch := make_batch("cpu"), device)
    with torch.inference_mode():
        model.features.prefetch(host_batch)
    pull_count = pull_counts.total()
    (loss := model(batch)).backward()
    torch.testing.assert_close(loss, reference(batch))
    assert pull_counts.total() == pull_count

    model.features.prefetch(batch)
    batch["user"][0].copy_(batch["user"][0].flip(0))  # As when a loader reuses its buffer.
    torch.testing.assert_close(model(batch), reference(batch))


def test_fused_outputs_are_independent(client, name, device):
    model, reference = make_models(client, name, device)
    batch = make_batch(device, is_weighted=True)
    outputs = model.features(batch)
    assert outputs["history"].grad_fn is outputs["tags"].grad_fn
    for key in ("history", "tags"):
        assert model.features[key].weight.grad is None
        assert not model.features[key].weight.setup.has_gradients
        expected = reference.features[key](*batch[key])
        torch.testing.assert_close(outputs[key], expected)
        for output in (outputs[key], expected):
            output.relu_().square().sum().backward()
    for key in ("history", "tags"):
        torch.testing.assert_close(model.features[key].weight.grad.materialize(), reference.features[key].weight.grad)


def test_bag_with_a_hook_is_called_by_itself(client, name, device):
    model, _ = make_models(client, name, device)
    model.features["tags"].register_forward_hook(lambda module, arguments, output: output * 0 + 7)
    assert model.features(make_batch(device))["tags"].unique().tolist() == [7]


@pytest.mark.parametrize("device", ["cpu"], indirect=True)  # On a GPU, PyTorch's assertion would end the context.
@pytest.mark.parametrize("offsets", [[1, 2], [0, 4]])
@pytest.mark.parametrize("key", ["history", "tags"])
def test_invalid_offsets_do_not_reach_the_ids_of_another_table(client, name, device, key, offsets):
    batch = dict.fromkeys(("history", "tags"), (torch.arange(3), torch.tensor([0, 1])))
    with pytest.raises(RuntimeError, match="offsets"):
        make_models(client, name, device)[0].features(batch | {key: (torch.arange(3), torch.tensor(offsets))})


def test_every_64_bit_id_selects_its_own_row(client, name, device):
    modules = {key: server.Embedding(None, 2, client=client, name=f"{name}.{key}") for key in "abc"}
    ids = torch.tensor([[-(2**63), 2**63 - 1, -1], [0, 2**63 - 1, 2**40]], device=device)
    inputs = {"a": ids, "b": ids[:0], "c": ids.T[1:]}
    for key, output in server.EmbeddingCollection(modules).to(device)(inputs).items():
        assert output.device.type == device
        assert output.tolist() == modules[key].table.pull(inputs[key]).tolist()


def test_invalid_ids_raise_and_leave_the_device_usable(client, name, device):
    module = server.Embedding(5, 2, client=client, name=name, device=device)
    for invalid_id in (-1, 5):
        with pytest.raises(IndexError, match="from 0 to 4"):
            module(torch.tensor([0, invalid_id], device=device))
    with pytest.raises(TypeError, match="integer dtype"):
        module(torch.zeros(1, device=device))
    assert module([4]).tolist() == module.table.pull([4]).tolist()


@requires_gpu
@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16, torch.float32])
def test_gradient_of_a_frequent_id_is_exact_and_repeatable(client, name, dtype):
    module = server.Embedding(4, 16, client=client, name=name).to("cuda", dtype)
    ids, gradient = torch.zeros(8192, dtype=torch.int64, device="cuda"), torch.rand(8192, 16, device="cuda").to(dtype)
    torch.use_deterministic_algorithms(True)  # Otherwise the kernel of torch.nn.Embedding may use atomic additions.
    try:
        sums = [torch.autograd.grad(module(ids), module.weight, gradient)[0].rows.values for _ in range(5)]
    finally:
        torch.use_deterministic_algorithms(False)
    torch.testing.assert_close(sums[0][0], gradient.double().sum(0).to(dtype))
    assert all(torch.equal(other_sum, sums[0]) for other_sum in sums)


@requires_gpu
def test_state_is_a_copy_on_the_device(client, name):
    model, reference = make_models(client, name, "cuda", is_dense=True)
    torch.save(model.state_dict(), file := io.BytesIO())
    train_model(model, [make_batch("cuda")], "cuda")
    model.load_state_dict(torch.load(io.BytesIO(file.getvalue())))
    assert_equal_states(model, reference)
    model.state_dict()["features.user.weight"].data.zero_()
    with pytest.raises(chainps.UnsupportedOperationError, match="is a copy"):
        model(make_batch("cuda"))


@requires_gpu
@pytest.mark.parametrize("delayed_key", ["tags", "user"])  # A bag with a hook is not fused.
def test_prefetch_on_another_stream(client, name, delayed_key):
    """A long kernel delays each pass, so that the next prefetch would overwrite freed indices before their use."""
    model, reference = make_models(client, name, "cuda")
    batches, stream, losses = [make_batch("cuda") for _ in range(6)], torch.cuda.Stream(), []
    torch.cuda.synchronize()
    model.features[delayed_key].register_forward_hook(lambda *_: torch.cuda._sleep(20_000_000))
    for batch in batches:
        with torch.cuda.stream(stream):
            model.features.prefetch(batch)
        losses.append(model(batch))
        losses[-1].backward()
    for batch, loss in zip(batches, losses, strict=True):
        (expected_loss := reference(batch)).backward()
        torch.testing.assert_close(loss, expected_loss)
    for parameter, expected in zip(model.parameters(), reference.parameters(), strict=True):
        torch.testing.assert_close(parameter.grad + torch.zeros_like(expected), expected.grad, check_stride=False)


@requires_gpu
def test_cuda_graph_cannot_capture_a_pull(client, name):
    module, ids = server.Embedding(5, 2, client=client, name=name, device="cuda"), torch.arange(5, device="cuda")
    with (
        pytest.raises(chainps.UnsupportedOperationError, match="CUDA graphs"),
        torch.cuda.graph(torch.cuda.CUDAGraph()),
    ):
        module(ids + 0)


def test_threads_share_a_collection(client, name, device):
    model, reference = make_models(client, name, device)
    batches = [make_batch(device) for _ in range(200)]
    with ThreadPoolExecutor(4) as executor:
        losses = list(executor.map(torch.no_grad()(model.eval()), batches))
    torch.testing.assert_close(torch.stack(losses), torch.stack([reference(batch).detach() for batch in batches]))


def test_pull_of_a_collection_belongs_to_its_thread(client, name, device):
    model, reference = make_models(client, name, device)
    batches, losses = [make_batch(device), make_batch(device)], []
    pull_count = pull_counts[f"{name}.user"]

    def call_from_another_thread(*_):
        handle.remove()
        with ThreadPoolExecutor(1) as executor:
            losses.append(executor.submit(model, batches[1]).result())

    handle = model.features["user"].register_forward_pre_hook(call_from_another_thread)
    losses.insert(0, model(batches[0]))
    torch.testing.assert_close(losses, [reference(batch) for batch in batches])
    assert pull_counts[f"{name}.user"] == pull_count + 2


def test_backward_pass_frees_the_indices_unless_it_retains_the_graph(client, name, device):
    outputs = list(make_models(client, name, device)[0].features(make_batch(device)).values())
    loss = torch.cat(outputs, 1).sum()
    nodes, lookups = [loss.grad_fn], []
    while nodes:
        node = nodes.pop()
        lookups += [node] if hasattr(node, "lookup") else []
        nodes += [child for child, _ in node.next_functions if child is not None]
    loss.backward(retain_graph=True)
    loss.backward()
    assert lookups
    assert all(node.lookup is None for node in lookups)
    with pytest.raises(RuntimeError, match="second time"):
        loss.backward()


def test_dense_pulls_inside_one_autocast_block(cluster, client, name, device):
    layer = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(layer.weight)
    model = server.Dense(layer, client=client, name=name, optimizer=chainps.SGD(1)).to(device)
    with cluster.connect() as trainer, torch.no_grad(), torch.autocast(device, torch.bfloat16):
        for push_count in range(3):
            assert model(torch.ones(1, 1, device=device)).item() == push_count
            trainer.get_table(f"{name}.weight").push(None, [[-1]])
            trainer.flush()


@requires_gpu
def test_dense_refuses_a_graphed_module(client, name):
    layer = torch.cuda.make_graphed_callables(nn.Linear(4, 4).cuda(), (torch.ones(2, 4, device="cuda"),))
    with pytest.raises(chainps.UnsupportedOperationError, match="make_graphed_callables"):
        server.Dense(layer, client=client, name=name)
