package dev.anabranch.testkit.bench;

/** A worker that polls for the workflow and activity tasks of {@link Script} until it is closed. */
interface BenchWorker extends AutoCloseable {
  /**
   * The settings of one worker.
   *
   * @param pollerCount the concurrent polls for each kind of task
   * @param cacheSize the number of workflows whose state the worker keeps between tasks
   * @param forcesCacheMisses whether a protocol worker evicts more, until half of its tasks miss
   */
  record Settings(String taskQueue, int pollerCount, int cacheSize, boolean forcesCacheMisses) {}

  @Override
  void close();
}
