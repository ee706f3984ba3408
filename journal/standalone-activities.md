# Standalone activities

## Problem

We had counted 50 of the Java SDK's tests as out of scope because they start an activity without a workflow. Only Nexus and worker
versioning are out of scope, so the true pass rate was 644 of 695, or 93%.

## Options

| Option | Result |
| --- | --- |
| A new kind of entity with its own state machine | Needs its own replication, rollback, salvage, retention and index |
| A job, like a schedule, whose step plays the workflow | Adds a commit and up to a second of polling after each outcome |
| A hidden run whose "workflow code" is in the engine | Chosen. Where a run would get a workflow task, this one passes on a cancellation or closes, in the same transition |

An activity costs three transitions: the start, the attempt and the result. The result is stored once, in the activity's event, and the
close event only sets the status. Closing the run with the activity still pending would have been shorter, but leaves no step receipt, so a
stranded result could not be salvaged.

## Wrong guesses

- We honoured `include_last_failure`, as the API's comments say. The Java SDK 1.38 does not set it and expects the failure.
- We omitted empty search attributes from a description. The Go SDK dereferences the field, so `temporal activity describe` crashed.
  The Java SDK's tests had passed.

`StandaloneActivityTest` covers salvage and re-injection in the simulator. The random workloads do not start standalone activities.
