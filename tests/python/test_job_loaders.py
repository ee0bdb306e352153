"""Jobs over the stateful loaders of torchdata and Hugging Face. A restart must train the batches of an unbroken run."""

import functools

import pytest
import torch
from job_support import COUNTER_OPTIONS, crash_if, open_attempt, read_counts

import chainps
from chainps.torch import Embedding, Optimizer, resume

SAMPLE_COUNT, BATCH_SIZE, EPOCH_COUNT = 12, 2, 3
SAMPLES = range(SAMPLE_COUNT)
BATCHES = [list(SAMPLES[start : start + BATCH_SIZE]) for start in SAMPLES[::BATCH_SIZE]]

pytestmark = pytest.mark.usefixtures("configure_torch")


class LazyLoader:
    """Its state describes the latest iteration that has yielded. A loaded state applies to the next one only."""

    def __init__(self, batches=BATCHES):
        self.batches, self.index, self.start_index = batches, 0, 0

    def __iter__(self):
        self.index, self.start_index = self.start_index, 0
        for batch in self.batches[self.index :]:
            self.index += 1
            yield batch

    def state_dict(self):
        return {"index": self.index}

    def load_state_dict(self, state):
        self.index = self.start_index = state["index"]


class ContinuingLoader(LazyLoader):
    """Each iteration continues an endless source for five batches."""

    def __iter__(self):
        while True:
            self.index += 1
            yield self.batches[self.index % len(self.batches)]
            if self.index % 5 == 0:
                return


class StatelessSamples(torch.utils.data.IterableDataset):
    def __iter__(self):
        worker = torch.utils.data.get_worker_info()
        return iter(SAMPLES[worker.id :: worker.num_workers] if worker else SAMPLES)


class AugmentedSamples:
    def __len__(self):
        return SAMPLE_COUNT

    def __getitem__(self, index):
        return {"id": index, "noise": torch.rand((), generator=torch.Generator().manual_seed(torch.seed()))}


def make_loader(dataset=SAMPLES, *, is_distributed=False, **options):
    torchdata = pytest.importorskip("torchdata.stateful_dataloader")
    if is_distributed:
        options["sampler"] = torchdata.sampler.StatefulDistributedSampler(dataset, num_replicas=1, rank=0)
    if options.get("shuffle"):
        options["generator"] = torch.Generator().manual_seed(1)
    return torchdata.StatefulDataLoader(dataset, batch_size=BATCH_SIZE, **options)


def make_node_loader():
    nodes = pytest.importorskip("torchdata.nodes")
    return nodes.Loader(nodes.Batcher(nodes.IterableWrapper(SAMPLES), BATCH_SIZE))


def make_hugging_face_dataset(items=SAMPLES):
    return pytest.importorskip("datasets").Dataset.from_dict({"id": list(items)}).to_iterable_dataset(num_shards=2)


LOADERS = {
    "lazy": LazyLoader,
    "continuing": ContinuingLoader,
    "sequential": make_loader,
    "shuffled": functools.partial(make_loader, shuffle=True),
    "shuffled_workers": functools.partial(make_loader, shuffle=True, num_workers=2, persistent_workers=True),
    "distributed": functools.partial(make_loader, is_distributed=True),
    "distributed_augmented": functools.partial(make_loader, AugmentedSamples(), is_distributed=True),
    "distributed_workers": functools.partial(make_loader, AugmentedSamples(), is_distributed=True, num_workers=2),
    "stateless": functools.partial(make_loader, StatelessSamples()),
    "stateless_workers": functools.partial(make_loader, StatelessSamples(), num_workers=2),
    "nodes": make_node_loader,
    "hugging_face": functools.partial(make_hugging_face_dataset, BATCHES),
    "hugging_face_set_epoch": functools.partial(make_hugging_face_dataset, BATCHES),
    "hugging_face_wrapped": lambda: make_loader(make_hugging_face_dataset()),
    "hugging_face_workers": lambda: make_loader(make_hugging_face_dataset(), num_workers=2, persistent_workers=True),
}
# The positions at which consecutive runs crash: an epoch, and a batch of it or the code before or after its run_once.
CRASHES = {
    "at_starts": [(0, 0), (1, 0), (1, 1), (2, 0), (2, 0)],
    "between_epochs": [(0, "end"), (1, "once"), (2, 0)],
    "repeatedly": [(0, 1), (0, 3), (0, 5), (1, 4)],
}


def iterate_epoch(loader, kind, epoch, wrap=lambda loader: loader):
    for target in [getattr(loader, "sampler", None), loader if kind.endswith("set_epoch") else None]:
        if hasattr(target, "set_epoch"):
            target.set_epoch(epoch)
    for batch in wrap(loader):
        yield torch.as_tensor(batch["id"] if isinstance(batch, dict) else batch) + epoch * SAMPLE_COUNT


def train_model(cluster, name, loader, crash_position, kind="", step_limit=None, *, is_object=False, save_interval=2):
    """Returns the local weights. Each batch adds its index plus 1 to its rows and weights, which shows the order."""
    tower = torch.nn.Embedding.from_pretrained(torch.zeros(EPOCH_COUNT * SAMPLE_COUNT, 1), freeze=False)
    with open_attempt(cluster, name) as client:
        rows = Embedding(len(tower.weight), 1, client=client, name=name, **COUNTER_OPTIONS)
        optimizers = [Optimizer(rows), torch.optim.SGD(tower.parameters(), 1)]
        job = resume(client, {"tower": tower} | ({"loader": loader} if is_object else {}), save_interval=save_interval)
        for epoch in range(job.epoch, EPOCH_COUNT):
            wrap = functools.partial(job.iterate_batches, epoch=epoch)
            for ids in iterate_epoch(loader, kind, epoch, wrap):
                (rows(ids) + tower(ids)).sum().mul(-1 - job.batch_index).backward()
                for optimizer in optimizers:
                    optimizer.step()
                    optimizer.zero_grad()
                crash_if(crash_position == (epoch, job.batch_index))
                if job.batch_index + 1 == step_limit:
                    break
            crash_if(crash_position == (epoch, "end"))
            if epoch == 1:
                job.run_once("once", lambda: None)
                crash_if(crash_position == (epoch, "once"))
    return tower.weight.flatten().tolist()


def compute_expected_weights(kind, step_limit):
    weights, loader = torch.zeros(EPOCH_COUNT * SAMPLE_COUNT), LOADERS[kind]()
    for epoch in range(EPOCH_COUNT):
        for index, ids in enumerate(iterate_epoch(loader, kind, epoch)):
            weights[ids] += index + 1
            if index + 1 == step_limit:
                break
    return weights.tolist()


@pytest.mark.parametrize("step_limit", [None, 4])
@pytest.mark.parametrize("crashes", CRASHES)
@pytest.mark.parametrize("kind", LOADERS)
def test_restarts_train_the_batches_of_an_unbroken_run(cluster, name, kind, crashes, step_limit):
    expected = compute_expected_weights(kind, step_limit)
    for crash_position in [*CRASHES[crashes], None]:
        weights = train_model(cluster, name, LOADERS[kind](), crash_position, kind, step_limit)
    assert read_counts(cluster, name, len(expected)) == weights
    if kind.startswith("shuffled"):  # After a load, torchdata itself draws other permutations for the later epochs.
        weights, expected = (torch.tensor(values).view(EPOCH_COUNT, -1).sort()[0] for values in (weights, expected))
        weights, expected = weights.tolist(), expected.tolist()
    assert weights == expected


@pytest.mark.parametrize("step_limit", [None, 4])
@pytest.mark.parametrize("kind", ["lazy", "distributed", "nodes", "hugging_face", "hugging_face_wrapped"])
def test_loader_may_also_be_one_of_the_objects(cluster, name, kind, step_limit):
    for crash_position in [(0, 3), (0, "end"), (1, "once"), None]:
        weights = train_model(cluster, name, LOADERS[kind](), crash_position, kind, step_limit, is_object=True)
    assert weights == read_counts(cluster, name, len(weights)) == compute_expected_weights(kind, step_limit)


@pytest.mark.parametrize("batch_count", [3, 4])
def test_loader_that_ends_before_the_applied_batches_is_refused(cluster, name, batch_count):
    train_model(cluster, name, LazyLoader(), (0, 4), "lazy")
    for _ in range(2):
        with pytest.raises(chainps.ConflictError, match="ends before the batches"):
            train_model(cluster, name, LazyLoader(BATCHES[:batch_count]), None, "lazy")
    assert train_model(cluster, name, LazyLoader(), None, "lazy") == compute_expected_weights("lazy", None)
