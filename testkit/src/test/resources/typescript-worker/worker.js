// Usage: node worker.js ADDRESS. Exits when its standard input closes.
const { NativeConnection, Worker } = require('@temporalio/worker');

async function runWorker(address) {
  const worker = await Worker.create({
    connection: await NativeConnection.connect({ address }),
    taskQueue: 'typescript',
    workflowsPath: require.resolve('./workflows.ts'),
    activities: { printText: async (workflowId, text) => console.log(`local activity ${workflowId} ${text}`) },
  });
  await worker.run();
}

process.stdin.on('end', () => process.exit(0)).resume();
runWorker(process.argv[2]).catch((error) => {
  console.error(error);
  process.exit(1);
});
