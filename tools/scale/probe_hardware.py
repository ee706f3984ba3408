"""Measures the costs from which a step's limit is counted, and prints them as JSON."""

import argparse
import json
import os
import socket
import socketserver
import statistics
import tempfile
import time
import zlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from sample_machine import read_machine

MESSAGE = bytes(512)
BUSY_STATES = ("cpu:user", "cpu:nice", "cpu:system", "cpu:irq", "cpu:softirq")


class EchoHandler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        self.request.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := self.request.recv(len(MESSAGE)):
            self.request.sendall(data)


def time_calls(call: Callable[[], object], seconds: float, pause_seconds: float = 0) -> list[float]:
    """Returns the duration of each call in ms."""
    durations = []
    deadline = time.monotonic() + seconds
    while (start := time.monotonic()) < deadline:
        call()
        durations.append((time.monotonic() - start) * 1e3)
        if pause_seconds:
            time.sleep(pause_seconds)
    return durations


def summarize_durations(durations: list[float]) -> dict[str, float]:
    percentiles = statistics.quantiles(durations, n=100, method="inclusive")
    return {"mean": statistics.fmean(durations), "p50": percentiles[49], "p99": percentiles[98]}


def time_round_trips(peer: tuple[str, int], seconds: float, pause_seconds: float) -> list[float]:
    with socket.create_connection(peer) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

        def exchange_message() -> None:
            connection.sendall(MESSAGE)
            connection.recv(len(MESSAGE), socket.MSG_WAITALL)

        return time_calls(exchange_message, seconds, pause_seconds)


def measure_packet_micros(peer: tuple[str, int], seconds: float) -> float:
    """Returns the CPU time to send one packet and receive one, without this process's user time.

    The machine must be idle otherwise. Run it on all machines at once, each against the next one.
    """
    before, user_seconds = dict(read_machine()), os.times().user
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda _: time_round_trips(peer, seconds, 0), range(16)))
    increases = {name: value - before[name] for name, value in read_machine()}
    busy_seconds = sum(increases[state] for state in BUSY_STATES) / os.sysconf("SC_CLK_TCK")
    packet_count = max(count for name, count in increases.items() if "packets_sent" in name)
    # The echo server on this machine takes about as much user time as this process.
    return (busy_seconds - 2 * (os.times().user - user_seconds)) * 1e6 / packet_count


def time_syncs(directory: str) -> list[float]:
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:

        def write_block() -> None:
            os.pwrite(file.fileno(), os.urandom(4096), 0)
            os.fdatasync(file.fileno())

        return time_calls(write_block, 1)


def measure_compute_millis() -> float:
    """Returns the least time for a fixed computation, which compares processors."""
    text = json.dumps(list(range(50_000))).encode()
    return min(time_calls(lambda: zlib.compress(text), 1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["serve", "idle", "round-trip"])
    parser.add_argument("--host", required=True, help="to listen on, or of another machine's serve")
    parser.add_argument("--port", type=int, required=True)
    parser.add_argument("--seconds", type=float, default=5, help="of each network measurement")
    parser.add_argument("--directory", default=".", help="on the disk whose syncs idle times")
    options = parser.parse_args()
    address = (options.host, options.port)
    if options.mode == "serve":
        socketserver.ThreadingTCPServer.request_queue_size = 64
        socketserver.ThreadingTCPServer(address, EchoHandler).serve_forever()
    round_trips = time_round_trips(address, options.seconds, pause_seconds=0.01)
    result: dict[str, object] = {"round_trip_ms": summarize_durations(round_trips)}
    if options.mode == "idle":
        result["packet_us"] = measure_packet_micros(address, options.seconds)
        result["sync_ms"] = summarize_durations(time_syncs(options.directory))
        result["compute_ms"] = measure_compute_millis()
    print(json.dumps(result))


if __name__ == "__main__":
    main()
