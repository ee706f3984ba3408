"""A worker whose cache holds fewer workflows than it serves.

Usage: eviction.py ADDRESS TASK_QUEUE. Exits when its standard input closes.
"""

import asyncio
import os
import sys

from temporalio import workflow
from temporalio.client import Client
from temporalio.worker import Worker

CACHE_SIZE = 3


@workflow.defn(sandboxed=False)
class SumAmounts:
    def __init__(self) -> None:
        self._total = 0

    @workflow.run
    async def run_workflow(self) -> None:
        await workflow.wait_condition(lambda: False)

    @workflow.update(name="addAmount")
    def add_amount(self, amount: int) -> int:
        self._total += amount
        return self._total

    @add_amount.validator
    def validate_amount(self, amount: int) -> None:
        if amount < 0:
            raise ValueError("amount is negative")


async def run_worker(address: str, task_queue: str) -> None:
    client = await Client.connect(address)
    async with Worker(
        client, task_queue=task_queue, workflows=[SumAmounts], max_cached_workflows=CACHE_SIZE
    ):
        await asyncio.to_thread(sys.stdin.read)
        os._exit(0)


if __name__ == "__main__":
    asyncio.run(run_worker(sys.argv[1], sys.argv[2]))
