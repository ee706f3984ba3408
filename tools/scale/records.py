"""Reads the files of sample_machine.py and of `anabranch scale-load`, which can be xz files."""

import collections
import dataclasses
import json
import lzma
import math
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

Row = dict[str, Any]


def read_rows(path: Path) -> Iterator[Row]:
    """Skips a last line that is still being written."""
    with lzma.open(path, "rt") if path.suffix == ".xz" else path.open() as lines:
        yield from (json.loads(line) for line in lines if line.endswith("\n"))


@dataclasses.dataclass
class Machine:
    """The samples of one machine in an interval."""

    name: str
    rows: list[Row]
    counters: dict[str, float]

    @classmethod
    def read_file(cls, path: Path, start: int, end: int) -> "Machine":
        rows = [row for row in read_rows(path) if start < row["time"] <= end]
        return cls(path.name.partition(".")[0], rows, add_counters(row["counters"] for row in rows))

    def sum_counters(self, pattern: str) -> float:
        return sum(value for name, value in self.counters.items() if re.match(pattern, name))

    def get_mean_gauge(self, prefix: str) -> float:
        values = (v for row in self.rows for k, v in row["gauges"].items() if k.startswith(prefix))
        return divide(sum(values), len(self.rows))


def add_counters(tables: Iterable[Mapping[str, float]]) -> dict[str, float]:
    totals: dict[str, float] = collections.defaultdict(float)
    for table in tables:
        for name, value in table.items():
            totals[name] += value
    return totals


def divide(numerator: float, denominator: float) -> float:
    return numerator / denominator if denominator else math.nan


def get_histogram_quantile(
    counters: Mapping[str, float], name: str, labels: str, fraction: float
) -> float:
    """Returns seconds, interpolated geometrically within a bucket that spans a factor of two."""
    prefix = f"{name}_bucket{{{labels},le="
    cumulative_counts = sorted(
        (float(series[len(prefix) : -1]), count)
        for series, count in counters.items()
        if series.startswith(prefix)
    )
    lower_bound = lower_count = 0.0
    for bound, count in cumulative_counts:
        rank = fraction * cumulative_counts[-1][1]
        if count >= rank:
            position = (rank - lower_count) / (count - lower_count)
            return lower_bound if math.isinf(bound) else bound * math.pow(2, position - 1)
        lower_bound, lower_count = bound, count
    return math.nan


def get_machine_quantiles(values: Iterable[float]) -> list[float]:
    """Returns the values of the machines at 50%, at 90% and at the end of the ranking."""
    ranking = sorted(value for value in values if not math.isnan(value)) or [math.nan]
    return [ranking[math.ceil(fraction * len(ranking)) - 1] for fraction in (0.5, 0.9, 1)]


def weigh_buckets(counts: Sequence[float], low: float, high: float) -> list[float]:
    """Returns the share of each bucket that lies between the quantiles `low` and `high`."""
    total, below, shares = sum(counts), 0.0, []
    for count in counts:
        overlap = min(below + count, high * total) - max(below, low * total)
        shares.append(max(0, overlap) / count if count else 0)
        below += count
    return shares


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print()
    for row in (header, ["---"] * len(header), *rows):
        print("| " + " | ".join(map(format_cell, row)) + " |")


def format_cell(cell: object) -> str:
    if isinstance(cell, list):
        return "; ".join(map(format_cell, cell))
    if isinstance(cell, float):
        decimal_count = 0 if abs(cell) >= 10 else 1 if abs(cell) >= 1 else 2
        return "" if math.isnan(cell) else f"{cell:,.{decimal_count}f}"
    return str(cell)
