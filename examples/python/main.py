"""Usage: main.py worker | start ID | track ID LOCATION | deliver ID LOCATION"""

import asyncio
import json
import sys
from dataclasses import asdict

from temporalio.client import Client
from temporalio.envconfig import ClientConfig
from temporalio.worker import Worker

import activities
from model import Shipment, TrackingEvent
from workflows import ShipmentWorkflow

TASK_QUEUE = "shipments-python"


async def run_worker(client: Client) -> None:
    await Worker(
        client,
        task_queue=TASK_QUEUE,
        workflows=[ShipmentWorkflow],
        activities=[
            activities.hold_payment,
            activities.file_customs,
            activities.book_carrier,
            activities.notify_customer,
            activities.capture_payment,
        ],
    ).run()


async def run_command(arguments: list[str]) -> None:
    config = ClientConfig.load_client_connect_config()
    config.setdefault("target_host", "127.0.0.1:7233")
    client = await Client.connect(**config)
    match arguments:
        case ["worker"]:
            await run_worker(client)
        case ["start", shipment_id]:
            shipment = Shipment(shipment_id, "Busan", "Leeds", 184_000)
            await client.start_workflow(
                ShipmentWorkflow.run_shipment, shipment, id=shipment.id, task_queue=TASK_QUEUE
            )
        case ["track" | "deliver" as command, shipment_id, location]:
            handle = client.get_workflow_handle_for(ShipmentWorkflow.run_shipment, shipment_id)
            event = TrackingEvent(location, delivered=command == "deliver")
            await handle.signal(ShipmentWorkflow.report_tracking, event)
            if event.delivered:
                print(json.dumps(asdict(await handle.result())))
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    asyncio.run(run_command(sys.argv[1:]))
