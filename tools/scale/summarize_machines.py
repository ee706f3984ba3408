"""Prints Markdown tables of one site's files from sample_machine.py.

--start and --end should be multiples of 10 s, at which histograms and threads are sampled.
"""

import argparse
import itertools
import math
import re
from collections.abc import Callable
from pathlib import Path

from records import (
    Machine,
    add_counters,
    divide,
    get_histogram_quantile,
    get_machine_quantiles,
    print_table,
    weigh_buckets,
)

CPU_STATES = {
    "user": "cpu:(user|nice)",
    "kernel": "cpu:(system|irq|softirq)",
    "iowait": "cpu:iowait",
    "idle": "cpu:idle",
    "stolen": "cpu:steal",
}
PARTS_BY_TOTAL = {
    "call": ("frontend", "forwarding"),
    "leader": ("loop_queue", "load", "decision", "commit", "history_read"),
}
QUANTILE_RANGES = {"all": (0, 1), "45 to 55%": (0.45, 0.55), "slowest 1%": (0.99, 1)}
SIGNAL_LABELS = "method=SignalWorkflowExecution,phase="


def print_phases(machines: list[Machine]) -> None:
    totals = add_counters(machine.counters for machine in machines)
    table = []
    for series, count in sorted(totals.items()):
        if match := re.fullmatch(r"(\w+_phase_seconds)_count\{(.*)\}", series):
            name, labels = match.groups()
            row: list[object] = [re.sub(r"\w+=", " ", labels).strip(), count]
            row.append(1e3 * totals.get(f"{name}_sum{{{labels}}}", 0) / count)
            for fraction in (0.5, 0.99):
                row.append(1e3 * get_histogram_quantile(totals, name, labels, fraction))
                row.append(
                    get_machine_quantiles(
                        1e3 * get_histogram_quantile(machine.counters, name, labels, fraction)
                        for machine in machines
                    )
                )
            table.append(row)
    ranking = "Of the machine at 50%; 90%; last"
    print_table(["Phase, ms", "Count", "Mean", "p50", ranking, "p99", ranking], table)


def print_breakdown(machines: list[Machine], total_phase: str) -> None:
    """Prints the mean phases of the calls in each range of durations."""
    totals = add_counters(machine.counters for machine in machines)
    pattern = re.compile(rf"step_phase_seconds_bucket\{{method=\w+,phase={total_phase},le=(.*)\}}")
    counts_by_bound = add_counters(
        {match[1]: count} for series, count in totals.items() if (match := pattern.match(series))
    )
    bounds = sorted(counts_by_bound, key=float)
    counts = [b - a for a, b in itertools.pairwise([0, *(counts_by_bound[key] for key in bounds)])]
    phases = (total_phase, *PARTS_BY_TOTAL[total_phase])
    table = []
    for name, (low, high) in QUANTILE_RANGES.items():
        weights = dict(zip(bounds, weigh_buckets(counts, low, high), strict=True))
        seconds = (
            sum(
                weight * totals[f"step_breakdown_seconds_total{{bucket={bound},phase={phase}}}"]
                for bound, weight in weights.items()
            )
            for phase in phases
        )
        table.append([name, *(1e3 * divide(x, sum(counts) * (high - low)) for x in seconds)])
    print_table(["Mean ms of calls", *phases], table)


def create_columns(seconds: int) -> dict[str, Callable[[Machine], float]]:
    def get_share(pattern: str) -> Callable[[Machine], float]:
        return lambda m: 100 * divide(m.sum_counters(pattern), m.sum_counters("cpu:"))

    def get_rate(pattern: str, scale: float = 1) -> Callable[[Machine], float]:
        return lambda m: scale * m.sum_counters(pattern) / seconds

    def get_p99(name: str, labels: str) -> Callable[[Machine], float]:
        return lambda m: 1e3 * get_histogram_quantile(m.counters, name, labels, 0.99)

    return {
        **{f"{state} %": get_share(pattern) for state, pattern in CPU_STATES.items()},
        "Data loops, cores": get_rate("run:java/data$", 1e-9),
        "Runnable, cores": get_rate("runnable:java/data$", 1e-9),
        "Leaders": lambda m: m.get_mean_gauge("membership_replicas{state=leading"),
        "Evicted %": lambda m: 100 * m.get_mean_gauge("membership_slow"),
        "Transitions/s": get_rate("partition_transitions_decided"),
        "Signal call p99": get_p99("step_phase_seconds", SIGNAL_LABELS + "call"),
        "Signal leader p99": get_p99("step_phase_seconds", SIGNAL_LABELS + "leader"),
        "Sync p99": get_p99("commit_phase_seconds", "phase=sync"),
    }


def print_machines(machines: list[Machine], seconds: int) -> None:
    columns = create_columns(seconds)
    table: list[list[object]] = [
        [machine.name, *(column(machine) for column in columns.values())] for machine in machines
    ]
    table.append(["50%; 90%; last"])
    table[-1] += [get_machine_quantiles(map(column, machines)) for column in columns.values()]
    print_table(["Machine", *columns], table)


def print_rates(machines: list[Machine], seconds: int, pattern: str) -> None:
    totals = add_counters(machine.counters for machine in machines)
    print_table(
        ["Counter; run and runnable are in ms", "Per second, all machines"],
        (
            [name, value / seconds / (1e6 if name.startswith("run") else 1)]
            for name, value in sorted(totals.items())
            if re.match(pattern, name)
        ),
    )


def print_progress(machines: list[Machine], start: int, pattern: str) -> None:
    """Prints when each machine had begun a counter's increase, and had 99% of it."""
    times_by_name: dict[str, list[float]] = {}
    for machine in machines:
        increases = [
            sum(value for name, value in row["counters"].items() if re.match(pattern, name))
            for row in machine.rows
        ]
        progress = list(zip(machine.rows, itertools.accumulate(increases), strict=True))
        total = sum(increases)
        times_by_name[machine.name] = [
            next((float(row["time"] - start) for row, done in progress if done > limit), math.nan)
            for limit in (0, 0.99 * total)
        ] + [float(total)]
    table: list[list[object]] = [[name, *times] for name, times in times_by_name.items()]
    columns = zip(*times_by_name.values(), strict=True)
    table.append(["50%; 90%; last", *map(get_machine_quantiles, columns)])
    print_table([pattern, "First, s", "99%, s", "Increase"], table)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("samples", type=Path, nargs="+")
    parser.add_argument("--start", type=int, required=True, help="Unix time")
    parser.add_argument("--end", type=int, required=True, help="Unix time")
    parser.add_argument("--rates", default="cpu|run|packets|disk", help="a pattern of counters")
    parser.add_argument("--progress", help="print only the progress of these counters")
    options = parser.parse_args()
    machines = [Machine.read_file(path, options.start, options.end) for path in options.samples]
    if options.progress:
        print_progress(machines, options.start, options.progress)
        return
    print_phases(machines)
    for total_phase in PARTS_BY_TOTAL:
        print_breakdown(machines, total_phase)
    print_machines(machines, options.end - options.start)
    print_rates(machines, options.end - options.start, options.rates)


if __name__ == "__main__":
    main()
