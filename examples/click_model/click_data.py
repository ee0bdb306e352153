"""Labelled examples with categorical features, generated or read from a CSV file."""

import csv
import dataclasses
import math
import unicodedata
from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

TEST_FRACTION = 0.2


@dataclasses.dataclass(frozen=True)
class Dataset:
    ids: NDArray[np.int64]  # One row per example, one column per feature.
    labels: NDArray[np.float32]
    id_counts: list[int]  # Per feature.

    def select_rows(self, indices: NDArray[np.int64]) -> "Dataset":
        return Dataset(self.ids[indices], self.labels[indices], self.id_counts)


def generate_dataset(row_count: int, seed: int) -> Dataset:
    """Draws clicks from a logistic model of a user, an item and a page position, with skewed popularity."""
    generator = np.random.default_rng(seed)
    id_counts = [5000, 2000, 10]
    ids = (generator.random((row_count, len(id_counts))) ** 3 * id_counts).astype(np.int64)
    logits = sum(generator.normal(size=count)[column] for count, column in zip(id_counts, ids.T, strict=True))
    return Dataset(ids, (logits + generator.logistic(size=row_count) > 0).astype(np.float32), id_counts)


def read_dataset(path: Path, label_column: str, threshold: float, delimiter: str) -> Dataset:
    """Reads a UTF-8 file with a header. A label of at least `threshold` is a click; other columns are features."""
    records = read_records(path, delimiter)
    _, header = next(records, (0, list[str]()))
    if header.count(label_column) != 1 or len(header) < 2:
        raise ValueError(
            f"expected one column {label_column!r} and features, got {header}; see --label and --delimiter"
        )
    features, labels = [], []
    for line_number, fields in records:
        if len(fields) != len(header):
            raise ValueError(f"line {line_number} has {len(fields)} fields, expected {len(header)}")
        labels.append(parse_label(fields.pop(header.index(label_column)), line_number) >= threshold)
        features.append(fields)
    if not labels:
        raise ValueError("the file has no examples")
    columns = [encode_categories(column) for column in zip(*features, strict=True) if any(column)]
    return Dataset(np.column_stack(columns), np.array(labels, np.float32), [max(column) + 1 for column in columns])


def read_records(path: Path, delimiter: str) -> Iterator[tuple[int, list[str]]]:
    """Yields the line number and the fields of each record that is not blank."""
    with path.open(encoding="utf-8-sig", newline="") as file:
        reader = csv.reader(file, delimiter=delimiter, skipinitialspace=True, strict=True)
        for record in reader:
            if any(fields := [field.strip() for field in record]):
                yield reader.line_num, fields


def parse_label(text: str, line_number: int) -> float:
    try:
        label = float(text)
    except ValueError:
        label = math.nan
    if not math.isfinite(label):
        raise ValueError(f"line {line_number}: the label must be a finite number, got {text!r}")
    return label


def encode_categories(values: Iterable[str]) -> list[int]:
    ids: dict[str, int] = {}
    return [ids.setdefault(unicodedata.normalize("NFC", value), len(ids)) for value in values]


def split_dataset(dataset: Dataset, seed: int) -> tuple[Dataset, Dataset]:
    """Returns a random training set and test set."""
    order = np.random.default_rng(seed).permutation(len(dataset.labels))
    test_count = int(len(order) * TEST_FRACTION)
    training_set, test_set = dataset.select_rows(order[test_count:]), dataset.select_rows(order[:test_count])
    if not 0 < (click_count := int(test_set.labels.sum())) < test_count:
        raise ValueError(
            f"{click_count} of {test_count} test examples are clicks, expected both classes; see --threshold"
        )
    return training_set, test_set


def iterate_batches(dataset: Dataset, batch_size: int, seed: int, batch_indices: Iterable[int]) -> Iterator[Dataset]:
    """A batch depends only on its index, counted across epochs, so a restarted worker can resume anywhere."""
    current_epoch, order = None, np.empty(0, np.int64)
    for batch_index in batch_indices:
        epoch, index_in_epoch = divmod(batch_index, count_batches(dataset, batch_size))
        if epoch != current_epoch:
            current_epoch, order = epoch, np.random.default_rng([seed, epoch]).permutation(len(dataset.labels))
        yield dataset.select_rows(order[index_in_epoch * batch_size :][:batch_size])


def count_batches(dataset: Dataset, batch_size: int) -> int:
    return math.ceil(len(dataset.labels) / batch_size)
