"""Prints Markdown tables of the steps in the timelines of `anabranch scale-load`."""

import argparse
import math
import time
from pathlib import Path

from records import Row, add_counters, divide, print_table, read_rows, weigh_buckets

PHASES = ("Generator", "Signal to task", "History and replay", "Completion to activity")
QUANTILE_RANGES = {"All": (0, 1), "45 to 55%": (0.45, 0.55), "Slowest 1%": (0.99, 1)}

Buckets = list[tuple[int, list[int]]]


def merge_steps(rows: list[Row]) -> Buckets:
    """Returns each bucket's index with its count and the sums of its phases, in order."""
    merged: dict[int, list[int]] = {}
    for row in rows:
        for bucket, sums in row["steps"].items():
            previous = merged.get(int(bucket), [0] * len(sums))
            merged[int(bucket)] = [a + b for a, b in zip(previous, sums, strict=True)]
    return sorted(merged.items())


def get_quantile_millis(buckets: Buckets, fraction: float) -> float:
    """Returns the mean of the bucket, which is 9% wide."""
    remaining_count = fraction * sum(sums[0] for _, sums in buckets)
    for _, sums in buckets:
        remaining_count -= sums[0]
        if remaining_count <= 0:
            return sum(sums[1:]) / sums[0] / 1e3
    return math.nan


def get_phase_millis(buckets: Buckets, low: float, high: float) -> list[float]:
    weights = weigh_buckets([sums[0] for _, sums in buckets], low, high)
    count, *micros = (
        sum(weight * sums[index] for weight, (_, sums) in zip(weights, buckets, strict=True))
        for index in range(len(PHASES) + 1)
    )
    return [divide(value, count) / 1e3 for value in (sum(micros), *micros)]


def summarize_rows(rows: list[Row], seconds: int) -> list[object]:
    buckets = merge_steps(rows)
    calls = add_counters(row["calls"] for row in rows)
    return [
        sum(sums[0] for _, sums in buckets) / seconds,
        calls["RespondActivityTaskCompleted OK"] / seconds,
        [get_quantile_millis(buckets, fraction) for fraction in (0.5, 0.9, 0.99, 1)],
        sum(row["refusedCount"] for row in rows) / seconds,
        sum(count for name, count in calls.items() if not name.endswith(" OK")) / seconds,
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("timelines", type=Path, nargs="+")
    parser.add_argument("--start", type=int, required=True, help="Unix time")
    parser.add_argument("--end", type=int, required=True, help="Unix time")
    parser.add_argument("--interval", type=int, default=60, help="seconds per row")
    options = parser.parse_args()
    start, end = options.start, options.end
    rows_by_name = {
        path.name.partition(".")[0]: [
            row for row in read_rows(path) if start < row["timeMillis"] / 1e3 <= end
        ]
        for path in options.timelines
    }
    all_rows = [row for rows in rows_by_name.values() for row in rows]
    table = [["All", *summarize_rows(all_rows, end - start)]]
    table += [[name, *summarize_rows(rows, end - start)] for name, rows in rows_by_name.items()]
    for first in range(start, end, options.interval):
        last = min(end, first + options.interval)
        rows = [row for row in all_rows if first < row["timeMillis"] / 1e3 <= last]
        table.append([time.strftime("%T", time.gmtime(first)), *summarize_rows(rows, last - first)])
    print_table(
        ["", "Steps/s", "Saved/s", "p50; p90; p99; max, ms", "Refused/s", "Failed calls/s"], table
    )
    buckets = merge_steps(all_rows)
    print_table(
        ["Mean ms", "Step", *PHASES],
        ([name, *get_phase_millis(buckets, *bounds)] for name, bounds in QUANTILE_RANGES.items()),
    )
    calls = add_counters(row["calls"] for row in all_rows)
    print_table(["Call", "Count"], sorted(calls.items()))


if __name__ == "__main__":
    main()
