import {
  condition,
  defineQuery,
  defineSignal,
  proxyLocalActivities,
  setHandler,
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
  setHandler(defineSignal<[string]>('append'), (suffix) => void (text += suffix));
  setHandler(defineQuery('getText'), () => text);
  await condition(() => text.endsWith('.'));
  await printText(workflowInfo().workflowId, text);
  return text;
}
