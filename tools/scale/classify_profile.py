"""Divides the output of `perf script -F comm,ip,sym` by activity, and prints counts as JSON."""

import argparse
import collections
import json
import re
import sys

# The first pattern that matches any kernel frame of a sample decides.
ACTIVITY_PATTERNS = {
    "network": re.compile(r"\b(tcp_|udp_|tun_|ip_|net_rx|sock_|__sys_(send|recv)|virtnet)"),
    "disk": re.compile(r"\b(ext4_|jbd2|blk_|submit_bio|virtblk|filemap_|vfs_fsync|iomap_|aio_)"),
    "wake-ups": re.compile(r"futex|epoll|ep_poll|eventfd|timerfd|schedule|try_to_wake_up"),
}
IDLE_PATTERN = re.compile(r"\b(default_idle|\w*safe_halt|poll_idle|do_idle)\b")
KERNEL_ADDRESS_PREFIX = "ffff"


def classify_sample(frames: list[str]) -> str:
    kernel_stack = " ".join(frame for frame in frames if frame.startswith(KERNEL_ADDRESS_PREFIX))
    if not frames or not frames[0].startswith(KERNEL_ADDRESS_PREFIX):
        return "user"
    if IDLE_PATTERN.search(kernel_stack) and "irq" not in kernel_stack:
        return "idle"
    matches = (name for name, pattern in ACTIVITY_PATTERNS.items() if pattern.search(kernel_stack))
    return next(matches, "other kernel")


def main() -> None:
    argparse.ArgumentParser(description=__doc__).parse_args()
    counts: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    for sample in filter(str.strip, sys.stdin.read().split("\n\n")):
        thread_name, *frames = (line.strip() for line in sample.strip().splitlines())
        counts[re.sub(r"[-#:/]?\d+", "", thread_name)][classify_sample(frames)] += 1
    print(json.dumps(counts))


if __name__ == "__main__":
    main()
