import { Client } from '@temporalio/client';
import { NativeConnection, Worker } from '@temporalio/worker';
import * as activities from './activities';
import { reportTracking, runShipment } from './workflows';

const TASK_QUEUE = 'shipments-typescript';
const USAGE = 'Usage: main.ts worker | start ID | track ID LOCATION | deliver ID LOCATION';

async function runCommand([command, id, location]: string[]): Promise<void> {
  const { TEMPORAL_ADDRESS: address, TEMPORAL_NAMESPACE: namespace } = process.env;
  const connection = await NativeConnection.connect({ address });
  const client = new Client({ connection, namespace });
  try {
    if (command === 'worker') {
      const workflowsPath = require.resolve('./workflows');
      const worker = await Worker.create({
        connection,
        namespace,
        taskQueue: TASK_QUEUE,
        workflowsPath,
        activities,
      });
      await worker.run();
    } else if (command === 'start' && id) {
      const shipment = { id, origin: 'Busan', destination: 'Leeds', priceCents: 184_000 };
      await client.workflow.start(runShipment, {
        workflowId: id,
        taskQueue: TASK_QUEUE,
        args: [shipment],
      });
    } else if ((command === 'track' || command === 'deliver') && id && location) {
      const handle = client.workflow.getHandle<typeof runShipment>(id);
      await handle.signal(reportTracking, { location, delivered: command === 'deliver' });
      if (command === 'deliver') {
        console.log(JSON.stringify(await handle.result()));
      }
    } else {
      throw new Error(USAGE);
    }
  } finally {
    await connection.close();
  }
}

runCommand(process.argv.slice(2)).catch((error: unknown) => {
  console.error(error);
  process.exit(1);
});
