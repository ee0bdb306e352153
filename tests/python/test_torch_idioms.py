"""Runs each PyTorch idiom on a chainps model and on its torch.nn equivalent, and compares the trained models."""

import contextlib
import copy
import io
import pickle

import pytest
import torch
from job_support import get_torch_options
from torch import nn
from torch.nn import functional
from torch.optim import swa_utils
from torch.testing import assert_close
from torch.utils.checkpoint import checkpoint

pytest.importorskip("torch", minversion="2.6")

import chainps
from chainps.torch import Dense, Embedding, EmbeddingBag, EmbeddingCollection, Optimizer, overwrite_server_rows

ID_COUNT, DIM, LR = 12, 4, 0.1
ALL_IDS = torch.arange(ID_COUNT)
BATCHES = torch.tensor([[1, 2, 2, 0], [0, 0, 0, 0], [3, 1, 7, 7], [9, 2, 4, 1], [5, 5, 1, 3]])

pytestmark = pytest.mark.usefixtures("configure_torch")


class Trainer:
    """An embedding, a hidden layer and an output layer. With chainps, only the last is local."""

    def __init__(self, model, make_optimizers):
        self.model = model
        self.make_optimizers = make_optimizers
        self.optimizers = make_optimizers()

    @property
    def weight(self):
        return self.model[0].weight

    @property
    def hidden(self):
        return getattr(self.model[1], "module", self.model[1])

    def compute_loss(self, ids):
        return (self.model(ids) - ids[:, None] / 4).square().mean()

    def run_backward(self, ids):
        self.model.zero_grad()
        self.compute_loss(ids).backward()

    def step_optimizers(self):
        for optimizer in self.optimizers:
            optimizer.step()

    def train_batch(self, ids):
        self.run_backward(ids)
        self.step_optimizers()


@pytest.fixture(params=["sgd", "adagrad"])
def trainers(request, client, name):
    rule, local_class = {
        "sgd": (chainps.SGD(LR), torch.optim.SGD),
        "adagrad": (chainps.Adagrad(LR, initial_accumulator_value=0.1), torch.optim.Adagrad),
    }[request.param]
    options = {"client": client, "name": name, "optimizer": rule}
    embedding, hidden, output = Embedding(ID_COUNT, DIM, 0, **options), nn.Linear(DIM, 3), nn.Linear(3, 1)
    local_embedding = nn.Embedding.from_pretrained(embedding.weight.detach().clone(), freeze=False, padding_idx=0)
    local = copy.deepcopy(nn.Sequential(local_embedding, hidden, output))
    remote = nn.Sequential(embedding, Dense(hidden, **options), output)
    return [
        Trainer(
            remote,
            lambda: [local_class(remote.parameters(), **get_torch_options(rule)), Optimizer(remote.named_parameters())],
        ),
        Trainer(local, lambda: [local_class(local.parameters(), **get_torch_options(rule))]),
    ]


def assert_same_training(trainers, train_batch=Trainer.train_batch):
    for ids in BATCHES:
        assert_close(*(train_batch(trainer, ids) for trainer in trainers))
    assert_close(*(trainer.model(ALL_IDS) for trainer in trainers))
    assert_close(*([parameter.clone() for parameter in trainer.model.parameters()] for trainer in trainers))


@pytest.mark.parametrize("set_to_none", [True, False])
@pytest.mark.parametrize("order", [list, reversed])
def test_each_optimizer_clears_gradients_after_its_step(trainers, order, set_to_none):
    def train_batch(trainer, ids):
        trainer.compute_loss(ids).backward()
        for optimizer in order(trainer.optimizers):
            optimizer.step()
            optimizer.zero_grad(set_to_none)

    assert_same_training(trainers, train_batch)


@pytest.mark.parametrize("optimizer_index", [0, -1])
def test_either_optimizer_discards_a_batch(trainers, optimizer_index):
    def train_batch(trainer, ids):
        trainer.model[0](ids + 1).sum().backward()
        trainer.model[2].zero_grad()
        trainer.optimizers[optimizer_index].zero_grad()
        trainer.compute_loss(ids).backward()
        trainer.step_optimizers()

    assert_same_training(trainers, train_batch)


@pytest.mark.parametrize("unscaled_count", [0, 1, 2])
@pytest.mark.parametrize("order", [list, reversed])
def test_gradient_scaler_unscales_once(client, trainers, order, unscaled_count):
    scalers = {trainer: torch.amp.GradScaler("cpu") for trainer in trainers}

    def train_batch(trainer, ids):
        scaler = scalers[trainer]
        scaler.scale(trainer.compute_loss(ids) * (1e38 if ids[0] == 3 else 1)).backward()
        for optimizer in trainer.optimizers[:unscaled_count]:
            scaler.unscale_(optimizer)
        if unscaled_count:
            trainer.weight.grad = trainer.weight.grad * (ALL_IDS % 2)[:, None]
            nn.utils.clip_grad_norm_(trainer.model.parameters(), 0.5)
        for optimizer in order(trainer.optimizers):
            scaler.step(optimizer)
            optimizer.zero_grad(set_to_none=bool(ids[0] % 2))
        scaler.update()
        return scaler.get_scale()

    assert_same_training(trainers, train_batch)
    assert client.last_step == len(BATCHES)


@pytest.mark.parametrize("set_to_none", [True, False])
def test_gradient_scaler_with_a_fused_local_optimizer(client, name, set_to_none):
    embedding = Embedding(None, DIM, client=client, name=name, initializer=chainps.Zeros())
    bias, scaler = nn.Parameter(torch.zeros(1)), torch.amp.GradScaler("cpu")
    optimizers = [torch.optim.Adam([embedding.weight, bias], fused=True), Optimizer(embedding, lr=1)]
    for factor in (1, 1e38, 1):
        scaler.scale((embedding([1]) + bias).sum() * factor).backward()
        for optimizer in optimizers:
            scaler.step(optimizer)
            optimizer.zero_grad(set_to_none)
        scaler.update()
    assert embedding([1]).eq(-2).all()


def list_gradients(trainer):
    return [parameter.grad for parameter in trainer.model.parameters()]


def assign_gradients(trainer, gradients):
    for parameter, gradient in zip(trainer.model.parameters(), gradients, strict=True):
        parameter.grad = gradient


GRADIENT_OPERATIONS = {
    "clip_l1": lambda t: nn.utils.clip_grad_norm_(t.model.parameters(), 0.1, 1),
    "clip_inf": lambda t: nn.utils.clip_grad_norm_(t.model.parameters(), 0.1, "inf"),
    "clip_foreach": lambda t: nn.utils.clip_grad_norm_(t.model.parameters(), 0.1, foreach=True),
    "clip_value_foreach": lambda t: nn.utils.clip_grad_value_(t.model.parameters(), 0.01, foreach=True),
    "statistics": lambda t: [(g.norm(), g.abs().max(), g.min(), g.mean(), g.std(False)) for g in list_gradients(t)],
    "finite": lambda t: [(g.isfinite().all(), g.isnan().any(), (g == 0).sum()) for g in list_gradients(t)],
    "flatten": lambda t: torch.cat([g.view(-1) for g in list_gradients(t)]),
    "row_norms": lambda t: t.weight.grad.norm(dim=1),
    "numpy": lambda t: t.weight.grad.detach().cpu().numpy().copy(),
    "divide_data": lambda t: [g.data.div_(3).clone().sum() for g in list_gradients(t)],
    "assign_data": lambda t: [setattr(g, "data", g.data * 2) for g in list_gradients(t)],
    "assign_sign": lambda t: assign_gradients(t, [g.sign() for g in list_gradients(t)]),
    "assign_dense": lambda t: assign_gradients(t, [g + 0.1 for g in list_gradients(t)]),
    "mask_rows": lambda t: t.weight.grad.__setitem__(slice(3), 0),
    "decay": lambda t: [p.grad.add_(p.data, alpha=0.1).sum() for p in t.model.parameters()],
}


@pytest.mark.parametrize("operation", GRADIENT_OPERATIONS)
def test_operation_on_gradients(trainers, operation):
    def train_batch(trainer, ids):
        trainer.run_backward(ids)
        result = GRADIENT_OPERATIONS[operation](trainer)
        trainer.step_optimizers()
        return result

    assert_same_training(trainers, train_batch)


BACKWARD_PASSES = {
    "inputs": lambda t, ids: t.compute_loss(ids).backward(inputs=list(t.model.parameters())),
    "only_rows": lambda t, ids: t.compute_loss(ids).backward(inputs=[t.weight]),
    "only_local": lambda t, ids: t.compute_loss(ids).backward(inputs=[t.model[2].bias]),
    "grad": lambda t, ids: assign_gradients(t, torch.autograd.grad(t.compute_loss(ids), list(t.model.parameters()))),
    "create_graph": lambda t, ids: t.compute_loss(ids).backward(create_graph=True),
    "checkpoint": lambda t, ids: checkpoint(t.compute_loss, ids, use_reentrant=False).backward(),
    "autocast": lambda t, ids: torch.autocast("cpu")(t.compute_loss)(ids).backward(),
    "compile": lambda t, ids: torch.compile(t.compute_loss, backend="aot_eager")(ids).backward(),
    "l2_penalty": lambda t, ids: (sum(p.square().sum() for p in t.model.parameters()) + t.compute_loss(ids)).backward(),
    "row_penalty": lambda t, ids: (t.compute_loss(ids) + t.weight[ids].norm() + t.weight[3:5].sum()).backward(),
    "scores": lambda t, ids: functional.cross_entropy(t.model[0](ids) @ t.weight.T, ids.flip(0)).backward(),
    "functional": lambda t, ids: functional.embedding(ids, t.weight).sin().sum().backward(),
    "inner_module": lambda t, ids: t.hidden(t.model[0](ids)).square().mean().backward(),
}


@pytest.mark.filterwarnings("ignore:Using backward.. with create_graph=True")
@pytest.mark.parametrize("backward_pass", BACKWARD_PASSES)
def test_backward_pass(trainers, backward_pass):
    def train_batch(trainer, ids):
        trainer.model.zero_grad()
        BACKWARD_PASSES[backward_pass](trainer, ids)
        trainer.step_optimizers()

    assert_same_training(trainers, train_batch)


def test_gradient_hook_freezes_rows(trainers):
    for trainer in trainers:
        trainer.weight.register_hook(lambda gradient: gradient * (ALL_IDS % 2)[:, None])
    assert_same_training(trainers)


def initialize_matrices(initialize, **options):
    return lambda t: [initialize(parameter, **options) for parameter in t.model.parameters() if parameter.dim() > 1]


def halve_parameter_vector(trainer):
    vector = nn.utils.parameters_to_vector(trainer.model.parameters())
    nn.utils.vector_to_parameters(vector / 2, trainer.model.parameters())


def swap_values_and_restore(trainer):
    for parameter in trainer.model.parameters():
        backup, parameter.data = parameter.data, torch.ones(parameter.shape)
        trainer.model(ALL_IDS)
        parameter.data = backup


def swap_weight_and_restore(trainer):
    backup, trainer.model[0].weight = trainer.weight, nn.Parameter(torch.ones(ID_COUNT, DIM))
    assert trainer.model[0](ALL_IDS).eq(1).all()
    trainer.model[0].weight = backup


def initialize_by_type(module):
    if isinstance(module, nn.Embedding | nn.Linear):
        module.weight.normal_(std=0.1)


WRITES = {
    "by_type": lambda t: t.model.apply(initialize_by_type),
    "swap_values": swap_values_and_restore,
    "swap_weight": swap_weight_and_restore,
    "normal": initialize_matrices(nn.init.normal_, std=0.1),
    "xavier": initialize_matrices(nn.init.xavier_uniform_),
    "kaiming": initialize_matrices(nn.init.kaiming_normal_, a=3),
    "truncated": initialize_matrices(nn.init.trunc_normal_, a=-0.5, b=0.5),
    "orthogonal": initialize_matrices(nn.init.orthogonal_),
    "chained": lambda t: [p.data.uniform_().sub_(0.5).mul_(0.2) for p in t.model.parameters()],
    "clamp": lambda t: [p.clamp_(-0.3, 0.3) for p in t.model.parameters()],
    "decay": lambda t: torch._foreach_mul_(list(t.model.parameters()), 0.9),
    "one_row": lambda t: t.weight.data[2].fill_(0.5),
    "columns": lambda t: t.weight[3:, 1:3].zero_(),
    "indexed": lambda t: t.weight.data.__setitem__(torch.tensor([1, 7]), torch.ones(2, DIM)),
    "normalize": lambda t: setattr(t.weight, "data", functional.normalize(t.weight.data)),
    "vector": halve_parameter_vector,
}


EDITS = ["clamp", "decay", "one_row", "columns", "indexed"]
SWAPS = ["swap_values", "swap_weight"]  # Their forward pass ends the setup.


def apply_write(trainer, write, is_overwriting):
    torch.manual_seed(1)
    with torch.no_grad(), overwrite_server_rows() if is_overwriting else contextlib.nullcontext():
        WRITES[write](trainer)


def assert_write_is_refused(trainer, write):
    with pytest.raises(chainps.UnsupportedOperationError, match=r"after its setup.*overwrite_server_rows"):
        apply_write(trainer, write, is_overwriting=False)


@pytest.mark.parametrize("write", WRITES)
def test_write_in_setup(client, trainers, write):
    for trainer in trainers:
        apply_write(trainer, write, is_overwriting=write in SWAPS)
    assert_same_training(trainers)
    assert client.last_step == len(BATCHES)


@pytest.mark.parametrize("write", WRITES)
def test_write_after_a_dry_run_must_overwrite(client, trainers, write):
    trainers[0].model(ALL_IDS)
    assert_write_is_refused(trainers[0], write)
    for trainer in trainers:
        apply_write(trainer, write, is_overwriting=True)
    assert_same_training(trainers)
    assert client.last_step == len(BATCHES)


@pytest.mark.parametrize("write", WRITES)
def test_write_after_each_step(client, trainers, write):
    def train_batch(trainer, ids):
        trainer.train_batch(ids)
        if trainer is trainers[0] and write not in EDITS:
            assert_write_is_refused(trainer, write)
        apply_write(trainer, write, is_overwriting=write not in EDITS)

    assert_same_training(trainers, train_batch)
    assert client.last_step == len(BATCHES)


def test_update_without_an_optimizer(trainers):
    def train_batch(trainer, ids):
        trainer.run_backward(ids)
        for parameter in trainer.model.parameters():
            parameter.data -= LR * parameter.grad

    assert_same_training(trainers, train_batch)


def test_parameters_are_current_after_a_step(trainers):
    def train_batch(trainer, ids):
        trainer.train_batch(ids)
        torch.save([parameter.detach() for parameter in trainer.model.parameters()], file := io.BytesIO())
        with torch.inference_mode():
            values = [(p.T.reshape(-1).to(torch.float64), p.tolist()) for p in (trainer.weight, trainer.hidden.weight)]
        return values, copy.deepcopy(list(trainer.model.parameters())), torch.load(io.BytesIO(file.getvalue()))

    assert_same_training(trainers, train_batch)


def test_deep_copy_keeps_the_best_model(trainers):
    assert_same_training(trainers)
    copies = [copy.deepcopy(trainer.model) for trainer in trainers]
    assert_same_training(trainers)
    assert_close(*(pickle.loads(pickle.dumps(model))(ALL_IDS) for model in copies))
    for trainer, model in zip(trainers, copies, strict=True):
        trainer.model.load_state_dict(model.state_dict())
    assert_same_training(trainers)


def test_retained_state_dict_follows_training(trainers):
    states = [trainer.model.state_dict() for trainer in trainers]
    assert_same_training(trainers)
    assert_close(*(list(pickle.loads(pickle.dumps(state)).values()) for state in states))
    for trainer, state in zip(trainers, states, strict=True):
        trainer.model.load_state_dict(state)
    assert_same_training(trainers)


def test_averaged_model(trainers):
    averages = {trainer: swa_utils.AveragedModel(trainer.model) for trainer in trainers}

    def train_batch(trainer, ids):
        trainer.train_batch(ids)
        averages[trainer].update_parameters(trainer.model)
        return averages[trainer](ALL_IDS)

    assert_same_training(trainers, train_batch)


def test_assigned_parameters_are_trained(trainers):
    for trainer in trainers:
        torch.manual_seed(1)
        trainer.model[0].weight = nn.Parameter(torch.rand(ID_COUNT, DIM))
        trainer.hidden.bias = nn.Parameter(torch.rand(3))
        trainer.optimizers = trainer.make_optimizers()
    assert_same_training(trainers)


@pytest.mark.parametrize("order", [list, reversed])
def test_tied_weights(trainers, order):
    def train_batch(trainer, ids):
        trainer.model.zero_grad()
        functional.cross_entropy(decoders[trainer](trainer.model[0](ids)), ids.flip(0)).backward()
        trainer.step_optimizers()

    decoder = nn.Linear(DIM, ID_COUNT, bias=False)
    decoders = {trainer: copy.deepcopy(decoder) for trainer in trainers}
    for trainer in trainers:
        source, target = order([trainer.model[0], decoders[trainer]])
        target.weight = source.weight
        trainer.optimizers = trainer.make_optimizers()
    assert_same_training(trainers, train_batch)


def test_conversion_keeps_the_optimizers_valid(trainers):
    for trainer in trainers:
        trainer.run_backward(BATCHES[0])
        trainer.model.double()
    assert_close(*(trainer.model(ALL_IDS) for trainer in trainers))
    for trainer in trainers:
        trainer.model.float().cpu().share_memory()
        trainer.step_optimizers()
    assert_same_training(trainers)


def test_missing_push_is_refused(trainers):
    trainer = trainers[0]
    del trainer.optimizers[1]
    trainer.train_batch(BATCHES[0])
    with pytest.raises(chainps.UnsupportedOperationError, match=r"chainps\.torch\.Optimizer"):
        trainer.train_batch(BATCHES[0])
    trainer.model[:2].requires_grad_(False)
    for ids in BATCHES:
        trainer.train_batch(ids)


@pytest.mark.parametrize("option", [{"weight_decay": 0.5}, {"momentum": 0.9}, {"maximize": True}], ids=str)
def test_ineffective_group_option_is_refused(client, name, option):
    embedding, (key,) = Embedding(ID_COUNT, DIM, client=client, name=name), option
    with pytest.raises(ValueError, match=f"{key}={option[key]}"):
        Optimizer([{"params": embedding.parameters(), **option}])
    local_group = {"params": nn.Linear(1, 1).parameters(), **option}
    optimizer = Optimizer([local_group, {"params": embedding.parameters(), key: 0, "name": "rows"}])
    optimizer.param_groups[0] |= option
    with pytest.raises(ValueError, match=key):
        optimizer.step()


@pytest.mark.parametrize("id_count", [None, 2**40, 2**63])
def test_huge_table_trains_and_refuses_its_whole_weight(client, name, id_count):
    embedding = Embedding(id_count, DIM, client=client, name=name, initializer=chainps.Zeros())
    ids, scaler = torch.tensor([5, 2**39]), torch.amp.GradScaler("cpu")
    optimizers = [torch.optim.Adagrad(embedding.parameters()), Optimizer(embedding, lr=1)]
    for _ in range(2):
        scaler.scale(embedding(ids).sum() + embedding.weight[ids].sum()).backward()
    scaler.unscale_(optimizers[0])
    assert embedding.weight.grad.isfinite().all()
    assert nn.utils.clip_grad_norm_(embedding.parameters(), 1, "inf") == 4
    for optimizer in optimizers:
        scaler.step(optimizer)
    for operation in (nn.init.normal_, torch.norm, lambda weight: weight.grad + 1):
        with pytest.raises(chainps.UnsupportedOperationError, match="num_embeddings"):
            operation(embedding.weight)
    with pytest.raises(chainps.UnsupportedOperationError, match="state_dict"):
        copy.deepcopy(embedding)
    assert_close(embedding(ids), -torch.ones(2, DIM))


@pytest.mark.parametrize(
    "substitute_weight",
    [
        lambda module: torch.func.functional_call(module, {"weight": torch.ones(ID_COUNT, DIM)}, ALL_IDS),
        nn.utils.spectral_norm,
        nn.utils.parametrizations.spectral_norm,
    ],
)
def test_substituted_weight_is_refused(client, name, substitute_weight):
    with pytest.raises(chainps.UnsupportedOperationError, match="transform the"):
        substitute_weight(Embedding(ID_COUNT, DIM, client=client, name=name))(ALL_IDS)


TRACERS = {
    "trace": lambda model: torch.jit.trace(model, BATCHES),
    "script": torch.jit.script,
    "export": lambda model: torch.export.export(model, (BATCHES,), strict=False).module(),
    "fx": torch.fx.symbolic_trace,
    "vmap": torch.vmap,
}


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("tracer", TRACERS)
def test_tracing_is_refused_and_names_a_working_alternative(client, name, tracer):
    model = nn.Sequential(Embedding(ID_COUNT, DIM, client=client, name=name), nn.Linear(DIM, 1))
    with pytest.raises(chainps.UnsupportedOperationError, match="deepcopy"):
        TRACERS[tracer](model)(BATCHES)
    assert_close(TRACERS[tracer](copy.deepcopy(model))(BATCHES + 1), model(BATCHES + 1))


def test_two_modules_of_one_table_must_be_tied(client, name):
    options = {"client": client, "name": name, "initializer": chainps.Zeros()}
    modules = nn.ModuleList([Embedding(None, DIM, **options), EmbeddingBag(None, DIM, **options)])

    def compute_gradients():
        modules.zero_grad()
        sum(module([[1]]).sum() for module in modules).backward()

    with pytest.raises(ValueError, match=r"second\.weight = first\.weight"):
        Optimizer(modules, lr=1).step(compute_gradients)
    modules[1].weight = modules[0].weight
    Optimizer(modules, lr=1).step(compute_gradients)
    assert modules[0](1).eq(-2).all()


def test_max_norm_is_refused(client, name):
    embedding = Embedding(ID_COUNT, DIM, client=client, name=name)
    with pytest.raises(ValueError, match="max_norm"):
        embedding.max_norm = 1


def test_collection_with_tied_weights(client, name):
    collection = EmbeddingCollection({key: Embedding(ID_COUNT, DIM, client=client, name=name + key) for key in "ab"})
    collection["b"].weight = collection["a"].weight
    inputs = {"a": BATCHES[0], "b": BATCHES[2]}
    assert_close(collection(inputs), {key: collection["a"](ids) for key, ids in inputs.items()})
    local_collection = copy.deepcopy(collection)
    assert local_collection["b"].weight is local_collection["a"].weight
    assert_close(local_collection(inputs), collection(inputs))


def test_construction_on_the_meta_device(client, name):
    with torch.device("meta"):
        embedding = Embedding(ID_COUNT, DIM, client=client, name=name, initializer=chainps.Constant(2))
    embedding.to_empty(device="cpu").reset_parameters()
    Optimizer(embedding, lr=1).step(lambda: embedding(ALL_IDS).sum().backward())
    assert embedding(ALL_IDS).eq(1).all()
    with pytest.raises(chainps.UnsupportedOperationError, match="reset_parameters would overwrite"):
        embedding.reset_parameters()
    with overwrite_server_rows():
        embedding.reset_parameters()
    assert embedding(ALL_IDS).eq(2).all()


def test_compiled_collection_does_not_recompile(client, name):
    collection = EmbeddingCollection({key: Embedding(None, DIM, client=client, name=name + key) for key in "ab"})
    graphs = []

    @torch.compile(backend=lambda graph, _: graphs.append(graph) or graph)
    def compute_loss(batch):
        return torch.cat(list(collection(batch).values()), 1).sum()

    for _ in range(4):
        compute_loss({key: torch.randint(20, (16,)) for key in collection}).backward()
    assert len(graphs) == 1


def test_collection_accepts_the_batches_of_a_data_loader(client, name):
    bag, embedding = EmbeddingBag(None, DIM, client=client, name=name), Embedding(None, DIM, client=client, name=name)
    collection = EmbeddingCollection({"tags": bag, "item": embedding})
    samples = [{"tags": (torch.arange(id_count), torch.arange(4)), "item": (ALL_IDS,)} for id_count in (8, 4)]
    for sample, batch in zip(samples, torch.utils.data.DataLoader(samples, batch_size=None), strict=True):
        assert_close(collection(batch), {"tags": bag(*sample["tags"]), "item": embedding(ALL_IDS)})


@pytest.mark.parametrize("overflow_index", [0, 1])
def test_overflow_before_common_clipping_skips_both_optimizers(client, name, overflow_index):
    embedding = chainps.torch.Embedding(1, 1, client=client, name=name, initializer=chainps.Zeros())
    model = torch.nn.ModuleList([embedding, torch.nn.Embedding.from_pretrained(torch.zeros(1, 1), freeze=False)])
    optimizers = [chainps.torch.Optimizer(model, lr=1), torch.optim.SGD(model[1].parameters(), lr=1)]
    scaler = torch.amp.GradScaler("cpu")
    for factor in (float("nan"), 1):
        model.zero_grad()
        outputs = [layer(torch.tensor(0)) for layer in model]
        scaler.scale(outputs[overflow_index] * factor + outputs[1 - overflow_index]).backward()
        for optimizer in optimizers:
            scaler.unscale_(optimizer)
        torch.nn.utils.clip_grad_norm_(model.parameters(), 10)
        for optimizer in optimizers:
            scaler.step(optimizer)
        scaler.update()
    assert [layer.weight.item() for layer in model] == [-1, -1]
