"""Prints what the Python SDK observes in edge cases, for comparison between two servers."""

import asyncio
import sys
from datetime import timedelta

from temporalio import workflow
from temporalio.client import Client, WorkflowUpdateRPCTimeoutOrCancelledError
from temporalio.worker import UnsandboxedWorkflowRunner, Worker

TASK_QUEUE = "python-edge-cases"
CASE_TIMEOUT_SECONDS = 40


@workflow.defn
class SleepZero:
    @workflow.run
    async def run(self) -> str:
        await workflow.sleep(0)
        return "fired"


@workflow.defn
class ReadTimeouts:
    @workflow.run
    async def run(self) -> str:
        return f"{workflow.info().execution_timeout} {workflow.info().run_timeout}"


@workflow.defn
class ServeUpdates:
    @workflow.run
    async def run(self) -> None:
        await workflow.wait_condition(lambda: False)

    @workflow.update
    async def return_result(self) -> str:
        return "updated"

    @workflow.update
    async def wait_forever(self) -> None:
        await workflow.wait_condition(lambda: False)


async def run_workflow(client: Client, name: str) -> str:
    return str(await client.execute_workflow(name, id=name, task_queue=TASK_QUEUE))


async def time_out_update(client: Client, task_queue: str) -> str:
    handle = await client.start_workflow(
        ServeUpdates.run, id=f"timeout-{task_queue}", task_queue=task_queue
    )
    try:
        await handle.execute_update("wait_forever", rpc_timeout=timedelta(seconds=1))
    except WorkflowUpdateRPCTimeoutOrCancelledError:
        return "timed out"
    return "completed"


async def update_during_cron_wait(client: Client) -> str:
    handle = await client.start_workflow(
        ServeUpdates.run, id="cron", task_queue=TASK_QUEUE, cron_schedule="0 0 29 2 *"
    )
    return str(await handle.execute_update("return_result"))


async def run_cases(address: str) -> None:
    client = await Client.connect(address)
    async with Worker(
        client,
        task_queue=TASK_QUEUE,
        workflows=[SleepZero, ReadTimeouts, ServeUpdates],
        workflow_runner=UnsandboxedWorkflowRunner(),
    ):
        cases = {
            "zero sleep": run_workflow(client, "SleepZero"),
            "unset timeouts": run_workflow(client, "ReadTimeouts"),
            "update without a worker": time_out_update(client, "unpolled"),
            "accepted update": time_out_update(client, TASK_QUEUE),
            "update during a cron wait": update_during_cron_wait(client),
        }
        tasks = {name: asyncio.create_task(case) for name, case in cases.items()}
        # The SDK reports a cancelled update as timed out, so no task is cancelled here.
        await asyncio.wait(tasks.values(), timeout=CASE_TIMEOUT_SECONDS)
        for name, task in tasks.items():
            result = task.result() if task.done() else "still waiting"
            print(f"result of {name}: {result!r}")


if __name__ == "__main__":
    asyncio.run(run_cases(sys.argv[1]))
