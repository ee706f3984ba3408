# Intake queues

**Problem.** [The earlier rules](overload.md) refused at once, so retries multiplied the load. Starts and signals had separate control laws. Signals followed the wait of all tasks of
their namespace, so 150,000 waiting activities made 4,491 of 6,750 signals of another queue fail.

**Decision.** Above a delay of 100 ms, new work waits in arrival order for up to 2 s. Each stored task result admits half a call, and that share halves with every further 15 ms for
starts, and 250 ms for signals. The delay of signals is that of the workflow tasks on the queues that get signals.

| Model of `IntakeQueueTest` | Throughput at ten times the capacity | Normal 5 s after the overload |
| --- | --- | --- |
| One call per result, halved every 125 ms, a wait of 3 s | 93.8% | no |
| **Half a call, 250 ms, 2 s** | over 95% | yes |

One run of `check --scenario overload --duration 60s` had the first row's values, with all nodes and the checker on five cores. It held 87% of a peak of 1,180 steps/s, and 78% in its
worst 10 s. Latency was normal after 16 s. It had the bug below. Neither the earlier rules nor the final values were measured there.

**Rejected on paper.** Refusing at the leader, which knows the workflow's queue. Each refusal and each retry would cost a load.

## Wrong guesses

- That it would fix [the slow updates](bugs/updates-wait-behind-a-backlog.md). On two cores of a busier machine, both scenarios still failed, with 277 and 679 violations of the rule on refusals.
- That the first attempt could be chained to the admission's future. Its failure then ended the call without a retry, which `ControlOperationTest` showed.
