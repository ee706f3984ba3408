# Edge cases in which we differed from Temporal

## Problem

Python and Go clients crashed or waited without end on inputs that the differential test had passed. That test had two blind spots.
It used only the Java SDK, which sets nearly every field. And it rendered an empty message like an absent one.

`Probes` now sends requests without an SDK and compares the presence of fields. On release 0.1.0, 18 of the first 19 probes
differed from Temporal 1.31. The probes also showed that a schedule reads the days `1/2` with Sunday, although a workflow's cron
schedule reads them without it. We had both the wrong way round.

## Decisions

**Cron.** cron-utils refuses `SUN-THU` and `*/24`, and matches a repeated local time once. Expanding each field to a list before
calling it would need the whole parser and leave the last difference, so `CronExpression` replaces it. On 50,000 random schedules
and times in four zones it agreed with robfig/cron 3.0.1 every time. It still accepts Sunday as 7, which stored runs can use.
A stored schedule that it refused, such as `a || b`, first ended its chain. cron-utils now evaluates those, because a list of
its extensions could be incomplete.

**Signals that overflow the buffer.** The 101st signal fails the workflow task, so its close command never arrives, and the
backpressure for a closing run never begins.

| Option | Result |
| --- | --- |
| Always refuse the signal that would overflow | A dead worker blocks signals for a whole task timeout |
| Treat an overflow as an attempt to close | The next task takes no signal or update at all, even after a burst of activity results |
| Refuse only the signal that would cause a second overflow in a row | Chosen. A single burst behaves as in Temporal, and the run closes by its third task |

**Reset of a running activity.** The next attempt must be 2. Changing the applier would give stored transitions other attempt
numbers than their task tokens have, and sites of different versions different states. The handler writes the failure record twice
instead, which both versions fold to attempt 2.

**An update during a start delay.** Temporal uses a speculative task. Scheduling any task erases our backoff deadline, so a
discarded one would leave the run without a first task, also at a site on 0.1.0. The task is therefore stored. An update that a
closing task ignored no longer moves to the next run: it would end every later cron wait, with no caller left to give up.

**The deadline of an update.** A long poll returns up to 1.5 s before its deadline, and SDKs then repeat it with a new one.
Failing at that point would lose the last 3/16 of a short timeout, so the node repeats the idempotent call until the deadline.

## Wrong guess

The first Python test of that deadline passed on the unfixed server. It bounded the call with `asyncio.wait_for`, and the SDK reports a
cancelled update with the same error as a timeout.
