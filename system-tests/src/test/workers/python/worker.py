"""Usage: worker.py ADDRESS TASK_QUEUE. Exits when its standard input closes."""

import asyncio
import os
import sys
from datetime import timedelta

from temporalio import activity, workflow
from temporalio.client import Client
from temporalio.worker import Worker


@activity.defn
async def print_text(workflow_id: str, text: str) -> None:
    print(f"local activity {workflow_id} {text}", flush=True)
    if workflow_id.startswith("slow"):
        await asyncio.sleep(1.5)


@workflow.defn(name="concatenateSignals", sandboxed=False)
class ConcatenateSignals:
    """Concatenates its signals. A local activity prints the text when it ends in a full stop."""

    def __init__(self) -> None:
        self._text = ""
        self._timers: list[asyncio.Task[None]] = []

    @workflow.run
    async def run_workflow(self) -> str:
        await workflow.wait_condition(lambda: self._text.endswith("."))
        await workflow.execute_local_activity(
            print_text,
            args=[workflow.info().workflow_id, self._text],
            start_to_close_timeout=timedelta(seconds=10),
        )
        return self._text

    @workflow.signal(name="append")
    def append_text(self, suffix: str) -> None:
        self._text += suffix
        if not suffix.endswith("."):
            # A query is answered under lag only if the last workflow task had a command.
            self._timers.append(asyncio.create_task(workflow.sleep(timedelta(days=1))))

    @workflow.query(name="getText")
    def get_text(self) -> str:
        return self._text


async def run_worker(address: str, task_queue: str) -> None:
    client = await Client.connect(address, identity="shared-identity")
    async with Worker(
        client, task_queue=task_queue, workflows=[ConcatenateSignals], activities=[print_text]
    ):
        await asyncio.to_thread(sys.stdin.read)
        os._exit(0)


if __name__ == "__main__":
    asyncio.run(run_worker(sys.argv[1], sys.argv[2]))
