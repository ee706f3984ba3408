// Usage: worker.ts ADDRESS TASK_QUEUE. Exits when its standard input closes.
import { NativeConnection, Worker } from '@temporalio/worker';

async function printText(workflowId: string, text: string): Promise<void> {
  console.log(`local activity ${workflowId} ${text}`);
}

async function runWorker(address: string, taskQueue: string): Promise<void> {
  const worker = await Worker.create({
    connection: await NativeConnection.connect({ address }),
    identity: 'shared-identity',
    taskQueue,
    workflowsPath: require.resolve('./workflows.ts'),
    activities: { printText },
  });
  await worker.run();
}

process.stdin.on('end', () => process.exit(0)).resume();
runWorker(process.argv[2], process.argv[3]).catch((error: unknown) => {
  console.error(error);
  process.exit(1);
});
