# Workflow tasks timed out on a slow disk with 600 polls (no defect found)

- **Lead of** a tester (a model): four Python workers without a cache, with 150 polls each, and syncs of 200 ms. Over 1,000 completions got `NOT_FOUND`, on 0.4.0 too.
- **Measured:** the server answered a completion in 150 ms on average, and got about 16 per second. The workers' process used under a quarter of a core.
- **Probable cause:** that rate fits workers that complete one task at a time, while their other 596 polled tasks use up their timeout. This was not checked in the SDK's source, or against Temporal.
