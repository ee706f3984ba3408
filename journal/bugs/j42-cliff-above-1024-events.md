# J42: a step cost several times more above 1,024 events

- **Found by** a developer, a model, in a run under a memory limit.
- **Cause.** Such a workflow left the disk cache, its later pages were paced, and each full page was read twice.
- **Fix, options and measurements.** See [long-histories.md](../long-histories.md).
- **Tests.** `LongHistoryCacheTest`, which compares the cached history with a reverse read of the store, `LargePageReadTest` and `LongHistoryBenchmark`.
- **Cost.** The disk cache holds long histories too, and a wake-up reads their last page. Page tokens have a new field, which earlier releases ignore.
- **Why the simulator and `check` missed it.** Their histories have under 1,024 events, which is still so, and they measure no cost.
