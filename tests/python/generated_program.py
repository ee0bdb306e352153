"""Generates training programs from the operations of docs/pytorch.md, and runs them with chainps or with torch.nn.

Every loss is linear in the parameters. A repeated batch therefore has the same gradients although it reads newer rows,
and a restarted program must reach the result of the uninterrupted one.
"""

import copy
import dataclasses
import random

import torch
from job_support import Holder
from torch import distributed, nn
from torch.nn.parallel import DistributedDataParallel

import chainps
import chainps.torch

ROW_COUNT, DIM, LEARNING_RATE = 5, 2, 0.25


@dataclasses.dataclass
class Program:
    """A statement is the name of a method of `Interpreter`, followed by its arguments."""

    rank_count: int
    wrapping: str | None  # What DistributedDataParallel wraps: "model" or "tower".
    is_elastic: bool  # Whether the result is independent of the number of ranks, and of the order of batches.
    has_dense: bool
    has_batch_norm: bool
    is_pretrained: bool
    is_adaptive: bool  # Whether the servers use Adagrad.
    momentum: float
    epoch_count: int
    batch_count: int
    accumulation_steps: int
    save_interval: int
    starts_at_zero: bool  # Whether a restart iterates over the complete epochs too.
    restore_hyperparameters: bool
    setup: list[tuple]
    before_loop: list[tuple]
    before_epoch: list[tuple]
    in_batch: list[tuple]
    after_step: list[tuple]
    after_epoch: list[tuple]
    after_loop: list[tuple]


def generate_program(seed):
    generator = random.Random(seed)
    choose = generator.choice

    def draw_flag(probability=0.5):
        return generator.random() < probability

    def draw_statements(*candidates, probability=0.35):
        statements = [statement for statement in candidates if statement and draw_flag(probability)]
        return generator.sample(statements, len(statements))

    def draw_edit(operators=("scale", "shift", "clamp", "zero_row")):
        return "edit_parameter", choose(targets), choose(operators)

    def draw_run_once(*candidates):
        candidates += (draw_edit(), draw_edit(), ("edit_parameter", "tower", "scale"), ("scale_rates",))
        candidates += (("initialize_parameter", choose(targets), choose(initializers)), ("evaluate_model",))
        key, statements = f"key {generator.getrandbits(24)}", generator.sample(candidates, choose([1, 2, 3]))
        # A load after a write in one call is refused.
        return "run_once", key, sorted(statements, key=lambda statement: statement != ("load_constants",))

    rank_count, has_dense, is_pretrained = choose([1, 1, 1, 2, 2, 3]), draw_flag(), draw_flag(0.3)
    wrapping = choose(["model", "tower", "model", "tower", None] if rank_count > 1 else [None, None, None, "model"])
    is_elastic, targets = rank_count > 1 and draw_flag(), ["rows", "dense"] if has_dense else ["rows"]
    has_common_steps = not is_elastic and (rank_count == 1 or wrapping is not None)
    has_single_push = has_common_steps and (rank_count == 1 or wrapping == "model")
    initializers, accumulation_steps = ["uniform", "truncated_normal", "copy"], choose([1, 1, 1, 2, 3])

    setup = [] if is_pretrained else [("initialize_parameter", "rows", choose(initializers))]
    setup += draw_statements(has_dense and ("initialize_parameter", "dense", choose(initializers)), draw_edit())
    after_epoch = draw_statements(
        ("step_scheduler",), ("evaluate_model",), ("keep_best",), ("scale_rates",), draw_run_once(), draw_run_once()
    )
    has_best = ("keep_best",) in after_epoch
    if has_best and draw_flag(0.3):
        after_epoch.append(("run_once", "revert", [("load_best",)]))
    load = ("load_best",) if has_best else ("load_constants",)
    return Program(
        rank_count=rank_count,
        wrapping=wrapping,
        is_elastic=is_elastic,
        has_dense=has_dense,
        has_batch_norm=has_dense and rank_count == 1 and draw_flag(),
        is_pretrained=is_pretrained,
        is_adaptive=has_single_push and draw_flag(),
        momentum=0.5 if has_common_steps and draw_flag() else 0.0,
        epoch_count=choose([2, 2, 3]),
        batch_count=generator.randint(2, 2 + rank_count * accumulation_steps),
        accumulation_steps=accumulation_steps,
        save_interval=choose([1, 2, 100]),
        starts_at_zero=draw_flag(),
        restore_hyperparameters=draw_flag(0.3),
        setup=setup,
        before_loop=draw_statements(("load_if_new",), probability=0.25)
        + draw_statements(("evaluate_model",), draw_run_once(("load_constants",)), probability=0.2),
        before_epoch=draw_statements(("reset_metric",), probability=0.6)
        + draw_statements(("scale_rates",), draw_run_once(), probability=0.2),
        in_batch=draw_statements(
            ("update_metric",),
            ("push_counter",),
            has_common_steps and accumulation_steps == 1 and draw_edit(),
            probability=0.6,
        ),
        after_step=draw_statements(
            has_common_steps and draw_edit(),
            has_common_steps and draw_edit(),
            has_common_steps and ("step_scheduler",),
            has_common_steps and ("update_average",),
        ),
        after_epoch=after_epoch,
        after_loop=choose([[], [load], [load, ("evaluate_model",)], [("run_once", "final", [load, draw_edit()])]]),
    )


def make_values(shape, seed):
    return torch.randint(-8, 9, shape, generator=torch.Generator().manual_seed(seed)) / 4


def make_linear(seed, has_bias=True):
    layer = nn.Linear(DIM, 1, has_bias)
    layer.load_state_dict({key: make_values(value.shape, seed) for key, value in layer.state_dict().items()})
    return layer


class Model(nn.Module):
    def __init__(self, rows, dense, tower):
        super().__init__()
        self.rows, self.dense, self.tower = rows, dense, tower

    def forward(self, batch):
        features, ids = make_values((3, DIM), 100 + batch), torch.tensor([batch, 2 * batch + 1, 0]) % ROW_COUNT
        return (self.rows(ids) * features).sum() + (self.dense(features) * features).sum() + self.tower(features).sum()


class Interpreter:
    """Runs a program. The subclasses differ in where the parameters are, and in who provides the batches."""

    def __init__(self, program):
        self.program, self.epoch, self.batches = program, -1, []
        self.setup_seed = 0

    def run_program(self):
        program = self.program
        self._construct_objects()
        self.run_statements([("resume_job",), *program.before_loop])
        for epoch in range(0 if program.starts_at_zero else self.job.epoch, program.epoch_count):
            self.epoch, self.batches = epoch, None
            self.run_statements(program.before_epoch)
            for batches in self.iterate_batches():
                self.batches = batches
                self.run_statements([*program.in_batch, ("compute_gradients",)])
                if self.job.is_step_due:
                    self.run_statements([("step_servers",), ("step_tower",), *program.after_step])
            if self.batches is not None:  # A later load may hide a wrong value from the final result.
                self.report_epoch()
            self.run_statements(program.after_epoch)
        self.epoch = program.epoch_count
        self.run_statements([*program.after_loop, ("zero_gradients",)])

    def run_statements(self, statements):
        for method_name, *arguments in statements:
            getattr(self, method_name)(*arguments)

    def _construct_objects(self):
        program = self.program
        layers = [nn.BatchNorm1d(DIM, affine=False)] if program.has_batch_norm else []
        self.dense_layer, self.tower = make_linear(1), make_linear(2)
        dense = self.wrap_dense(nn.Sequential(*layers, self.dense_layer)) if program.has_dense else nn.Identity()
        self.model = Model(self.create_embedding(), dense, self.tower)
        self.run_statements(program.setup)
        self.setup_seed, self.wrapper = 0, self.wrap_model()
        self.optimizers = [
            self.create_server_optimizer(),
            torch.optim.SGD(self.tower.parameters(), LEARNING_RATE, program.momentum),
        ]
        self.schedulers = [torch.optim.lr_scheduler.StepLR(optimizer, 2, 0.75) for optimizer in self.optimizers]
        self.metric, self.best, self.average = Holder(0), Holder(None), make_linear(3)

    def get_parameter(self, target):
        return {"rows": self.model.rows, "dense": self.dense_layer, "tower": self.tower}[target].weight

    @torch.no_grad()
    def initialize_parameter(self, target, initializer):
        parameter = self.get_parameter(target)
        torch.manual_seed(self.setup_seed + self.epoch + 1)
        if initializer == "copy":
            parameter.copy_(torch.rand(parameter.shape))
        else:
            (nn.init.uniform_ if initializer == "uniform" else nn.init.trunc_normal_)(parameter)

    @torch.no_grad()
    def edit_parameter(self, target, operator):
        parameter = self.get_parameter(target)
        if operator == "scale":
            parameter.mul_(0.75)
        elif operator == "shift":
            parameter.data.add_(0.5)
        elif operator == "clamp":
            parameter.clamp_(-1, 1)
        else:
            parameter[0, 1:] = 0

    def run_once(self, key, statements):
        self.job.run_once(f"{key} {self.epoch}", lambda: self.run_statements(statements))

    def scale_rates(self):
        for optimizer in self.optimizers:
            optimizer.param_groups[0]["lr"] *= 0.875

    def step_scheduler(self):
        for scheduler in self.schedulers:
            scheduler.step()

    @torch.no_grad()
    def evaluate_model(self):
        self.model.eval()
        self.model.rows(torch.arange(ROW_COUNT))
        self.model.dense(make_values((3, DIM), 4))
        self.model.train()
        self.await_ranks()

    def keep_best(self):
        self.await_pushes()
        if self.epoch == 0:
            self.best.value = copy.deepcopy(self.model.state_dict())
        self.await_ranks()

    def load_best(self):
        self.model.load_state_dict(self.best.value)

    def load_constants(self):
        shapes = {key: parameter.shape for key, parameter in self.model.named_parameters()}
        state = {key: make_values(shape, self.epoch + 10) for key, shape in shapes.items()}
        self.model.load_state_dict(state, strict=False)

    def load_if_new(self):
        if self.job.is_new:
            self.load_constants()

    def reset_metric(self):
        self.metric.value = 0

    def update_metric(self):
        self.metric.value += sum(1 << batch for batch in self.batches)

    @torch.no_grad()
    def update_average(self):
        self.average.weight.lerp_(self.tower.weight, 0.5)

    def step_servers(self):
        self.optimizers[0].step()

    def step_tower(self):
        if self.program.wrapping is not None or self.program.rank_count == 1:  # Otherwise the ranks' towers diverge.
            self.optimizers[1].step()
        self.zero_gradients()

    def zero_gradients(self):
        self.model.zero_grad()

    def await_ranks(self):
        pass

    def await_pushes(self):
        pass

    def collect_local_values(self):
        values = {f"tower.{key}": value for key, value in self.tower.state_dict().items()}
        values["average"] = self.average.weight
        values["rates"] = torch.tensor([optimizer.param_groups[0]["lr"] for optimizer in self.optimizers])
        values["scheduler steps"] = torch.tensor([scheduler.last_epoch for scheduler in self.schedulers])
        return {key: value.flatten().tolist() for key, value in values.items()}

    def collect_server_values(self):
        state = self.model.state_dict()
        keys = [key for key in state if not key.startswith("tower.")]
        return {key.replace(".module", ""): state[key].flatten().tolist() for key in keys}


class ReferenceJob:
    epoch, is_new, is_step_due = 0, True, True

    def run_once(self, key, function):
        function()


class ReferenceInterpreter(Interpreter):
    """Uses only torch.nn. Each iteration has the batches of all ranks."""

    def compute_results(self):
        """Returns the values after each epoch's last batch by its number, and the final ones by None."""
        self.counts, self.results = [0.0] * self.program.batch_count, {}
        self.run_program()
        totals = {"metric": [self.metric.value], "counts": self.counts}
        return self.results | {None: self.collect_local_values() | self.collect_server_values() | totals}

    def report_epoch(self):
        self.results[self.epoch] = self.collect_local_values() | self.collect_server_values()

    def create_embedding(self):
        return nn.Embedding.from_pretrained(make_values((ROW_COUNT, DIM), 0), freeze=False)

    def wrap_dense(self, module):
        return module

    def wrap_model(self):
        return self.model

    def create_server_optimizer(self):
        parameters = [*self.model.rows.parameters(), *self.model.dense.parameters()]
        if self.program.is_adaptive:
            return torch.optim.Adagrad(parameters, LEARNING_RATE, initial_accumulator_value=1)
        return torch.optim.SGD(parameters, LEARNING_RATE)

    def resume_job(self):
        self.job = ReferenceJob()

    def iterate_batches(self):
        unit_size, batches = self.program.accumulation_steps, range(self.program.batch_count)
        group_size = unit_size * self.program.rank_count
        for start in batches[::group_size]:
            for index in range(unit_size):
                self.job.is_step_due = index == unit_size - 1
                yield batches[start + index : start + group_size : unit_size]

    def compute_gradients(self):
        for batch in self.batches:
            self.model(batch).backward()

    def push_counter(self):
        for batch in self.batches:
            self.counts[batch] += 1


class ClusterInterpreter(Interpreter):
    """Runs one rank. It calls `before_statement` with each statement's name, and `report` with an epoch and values."""

    def __init__(self, program, client, name, before_statement, report):
        super().__init__(program)
        self.client, self.name, self.before_statement, self.report = client, name, before_statement, report
        self.rank, self.rank_count = (
            (distributed.get_rank(), distributed.get_world_size()) if distributed.is_initialized() else (0, 1)
        )
        rule = chainps.Adagrad(LEARNING_RATE, initial_accumulator_value=1)
        self.options = {"client": client, "optimizer": rule if program.is_adaptive else chainps.SGD(LEARNING_RATE)}
        if program.wrapping == "model":
            self.setup_seed = 1000 * self.rank  # The values of rank 0 must take precedence.

    def run_statements(self, statements):
        for statement in statements:
            self.before_statement(statement[0])
            super().run_statements([statement])

    def collect_result(self):
        self.await_pushes()
        metric = self.metric.value if self.program.is_elastic else self._sum_over_ranks(self.metric.value)
        counts = self.counters.pull(range(self.program.batch_count)).ravel().tolist()
        return self.collect_local_values() | self.collect_server_values() | {"metric": [metric], "counts": counts}

    def report_epoch(self):
        """Reads through another client, which does not affect the job."""
        values = self.collect_local_values()
        if self.rank == 0:
            with chainps.connect(self.client.cluster_file) as client:
                client.sync()
                values["rows.weight"] = client.get_table(f"{self.name} rows").pull(range(ROW_COUNT)).ravel().tolist()
                for key in self.model.dense.module.state_dict(keep_vars=True) if self.program.has_dense else ():
                    if not key.endswith("num_batches_tracked"):  # The servers store an integer as several words.
                        values[f"dense.{key}"] = client.get_table(f"{self.name} dense.{key}").pull().ravel().tolist()
        self.report(self.epoch, values)
        self.await_ranks()

    def create_embedding(self):
        options = self.options | {"name": f"{self.name} rows"}
        if self.program.is_pretrained:
            values = make_values((ROW_COUNT, DIM), self.setup_seed)
            return chainps.torch.Embedding.from_pretrained(values, freeze=False, **options)
        return chainps.torch.Embedding(ROW_COUNT, DIM, **options)

    def wrap_dense(self, module):
        return chainps.torch.Dense(module, name=f"{self.name} dense", **self.options)

    def wrap_model(self):
        if self.program.wrapping == "tower":
            self.model.tower = DistributedDataParallel(self.tower)
        return DistributedDataParallel(self.model) if self.program.wrapping == "model" else self.model

    def create_server_optimizer(self):
        return chainps.torch.Optimizer(self.model.parameters())

    def resume_job(self):
        self.counters = self.client.create_table(f"{self.name} counters", 1, chainps.SGD(1))
        objects = {"model": self.model, "metric": self.metric, "best": self.best, "average": self.average}
        objects |= {f"object {index}": value for index, value in enumerate(self.optimizers + self.schedulers)}
        self.job = chainps.torch.resume(
            self.client,
            objects,
            save_interval=self.program.save_interval,
            restore_hyperparameters=self.program.restore_hyperparameters,
        )

    def iterate_batches(self):
        program = self.program
        options = {"shuffle": program.is_elastic, "accumulation_steps": program.accumulation_steps}
        return ([batch] for batch in self.job.iterate_batches(range(program.batch_count), epoch=self.epoch, **options))

    def compute_gradients(self):
        factor = self.rank_count if self.program.wrapping else 1  # DistributedDataParallel divides by it.
        (self.wrapper(self.batches[0]) * factor).backward()

    def push_counter(self):
        self.counters.push(self.batches, [[-1]])

    def update_metric(self):
        value = 0 if self.job.is_padding else 1 << self.batches[0]
        self.metric.value += self._sum_over_ranks(value) if self.program.is_elastic else value

    def await_ranks(self):
        if self.rank_count > 1:
            distributed.barrier()

    def await_pushes(self):
        self.await_ranks()
        self.client.sync()

    def _sum_over_ranks(self, value):
        total = torch.tensor(value)
        if self.rank_count > 1:
            distributed.all_reduce(total)
        return total.item()
