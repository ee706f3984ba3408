import {
  condition,
  defineQuery,
  defineSignal,
  proxyLocalActivities,
  setHandler,
  sleep,
  workflowInfo,
} from '@temporalio/workflow';

const { printText } = proxyLocalActivities<{
  printText(workflowId: string, text: string): Promise<void>;
}>({
  startToCloseTimeout: '10s',
});

/** Concatenates its signals. A local activity prints the text when it ends in a full stop. */
export async function concatenateSignals(): Promise<string> {
  let text = '';
  setHandler(defineSignal<[string]>('append'), (suffix) => {
    text += suffix;
    // A query is answered under lag only if the last workflow task had a command.
    if (!suffix.endsWith('.')) void sleep('1 day');
  });
  setHandler(defineQuery('getText'), () => text);
  await condition(() => text.endsWith('.'));
  await printText(workflowInfo().workflowId, text);
  return text;
}
