"""Prints one line of JSON per second with a Linux machine's counters and a node's metrics.

Counters are increases since their previous sample, so a restart of the node needs no handling by
the reader. Threads and histograms are sampled at each multiple of 10 s.
"""

import argparse
import json
import re
import time
import urllib.request
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
DETAIL_INTERVAL_SECONDS = 10
FREQUENT_METRIC = re.compile(
    r"reconciliation_|partition_transitions|replication_pending|membership_(slow|replicas)|pacing_"
)
COUNTER_METRIC = re.compile(r"\w+_(total|sum|count|bucket)\b")
CONSTANT_LABEL = re.compile(r'\b(site|node|deployment|namespace|task_queue)="[^"]*",?|"')

Sample = tuple[str, float]


def read_machine() -> Iterator[Sample]:
    ticks = Path("/proc/stat").read_text().split()[1 : len(CPU_STATES) + 1]
    for state, value in zip(CPU_STATES, ticks, strict=True):
        yield f"cpu:{state}", float(value)
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, *fields = line.replace(":", " ").split()
        yield f"packets_received:{name}", float(fields[1])
        yield f"bytes_sent:{name}", float(fields[8])
        yield f"packets_sent:{name}", float(fields[9])
    for device in Path("/sys/block").glob("*/device"):
        fields = (device.parent / "stat").read_text().split()
        for name, index in (("reads", 0), ("read_ms", 3), ("writes", 4), ("written_sectors", 6)):
            yield f"disk:{name} {device.parent.name}", float(fields[index])


def read_threads(process_names: list[str]) -> Iterator[Sample]:
    """Yields the nanoseconds that each thread ran, and that it waited for a processor."""
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            process_name = (process / "comm").read_text().strip()
            for task in process.glob("task/*") if process_name in process_names else ():
                with suppress(OSError):
                    pool = re.sub(r"[-#:]?\d+| ", "", (task / "comm").read_text().strip())
                    run_nanos, wait_nanos, _ = (task / "schedstat").read_text().split()
                    yield f"run:{process_name}/{pool} {task.name}", float(run_nanos)
                    yield f"runnable:{process_name}/{pool} {task.name}", float(wait_nanos)


def read_metrics(url: str | None) -> Iterator[Sample]:
    """Yields nothing while the node is down."""
    lines = []
    if url:
        with suppress(OSError), urllib.request.urlopen(url, timeout=3) as response:
            lines = response.read().decode().splitlines()
    for line in lines:
        if line.startswith("anabranch_") and not line.endswith("NaN"):
            series, _, value = line.removeprefix("anabranch_").rpartition(" ")
            yield series, float(value)


class Sampler:
    def __init__(self, metrics_url: str | None, process_names: list[str]) -> None:
        self.metrics_url = metrics_url
        self.process_names = process_names
        self.previous_values: dict[str, float] = dict(read_machine())

    def take_row(self, epoch_seconds: int) -> dict[str, object]:
        has_details = epoch_seconds % DETAIL_INTERVAL_SECONDS == 0
        counters: dict[str, float] = {}
        gauges: dict[str, float] = {}
        threads = read_threads(self.process_names) if has_details else ()
        for series, value in [*read_machine(), *threads]:
            self.add_increase(counters, series.partition(" ")[0], series, value)
        for series, value in read_metrics(self.metrics_url):
            if has_details or FREQUENT_METRIC.match(series):
                name = CONSTANT_LABEL.sub("", series).replace(",}", "}").removesuffix("{}")
                if COUNTER_METRIC.match(series):
                    self.add_increase(counters, name, series, value)
                elif value:
                    gauges[name] = gauges.get(name, 0) + value
        return {"time": epoch_seconds, "counters": counters, "gauges": gauges}

    def add_increase(self, totals: dict[str, float], name: str, series: str, value: float) -> None:
        previous = self.previous_values.get(series, 0)
        self.previous_values[series] = value
        # The kernel's iowait can decrease. Any other counter that does has restarted.
        has_restarted = value < previous and not series.startswith("cpu:")
        increase = value if has_restarted else value - previous
        if increase:
            totals[name] = round(totals.get(name, 0) + increase, 5)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--metrics-url", help="for example http://127.0.0.1:7235/metrics")
    parser.add_argument("--process", nargs="+", default=["java"], help="whose threads to sample")
    options = parser.parse_args()
    sampler = Sampler(options.metrics_url, options.process)
    while True:
        epoch_seconds = int(time.time()) + 1
        time.sleep(max(0, epoch_seconds - time.time()))
        print(json.dumps(sampler.take_row(epoch_seconds), separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
