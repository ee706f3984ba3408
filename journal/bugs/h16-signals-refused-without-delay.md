# An idle node refused bursts of signals for good

- **Found by** a developer (a model), while reproducing H8, whose "creation never finished".
- **Symptom.** `bench --workload cold` prepares its workflows in bursts of 384 signals. For ten minutes a node refused two of three signals and
  admitted about 90 per second, while its tasks waited 30 ms on average. The limit is meant to hold that wait at 250 ms.
- **Cause.** One delay, as at a fresh node, activates `AdaptiveRateLimit`. Its bucket held 50 calls or 0.1 s of the limit, so bursts never reached
  the limit. The limit follows the admitted rate and therefore never rose, and each refusal kept it active.
- **Fix.** Below half of the target delay the bucket grows, to 3 s of the limit without a delay.
- **Test.** `AdaptiveRateLimitTest.admitsBurstsAgainOnceTheDelayHasEnded`, which had 350 refusals per burst before.
- **Cost.** After a pause in an overload, up to 3 s of calls are admitted at once.
