# Control operations on a losing branch

## Problem

Release 0.3.0 re-injected updates, cancellations, terminations and overrides. They do not commute with each other or with timers and steps.
Eight classes guessed their order, and nine known issues were what the guesses left. In one failover with 20 s of lag, 46 of 165 acknowledged
updates were dropped and 77 changed their result. These operations are now confirmed before their answer. A losing branch can still hold one:
usually an attempt without an answer, and sometimes an acknowledged one, after `declare-lost` or from 0.3.0.

## Options

| Option | Result |
| --- | --- |
| Never make an unacknowledged operation pending | Whether it was acknowledged depends on later losses, which sites learn at different times. A standby could keep a pending row that the active site had dismissed, and never purge the workflow. Not built |
| Record it on the winner under another input ID | No lookup of a retry would see it. But a site of 0.3.0 would re-inject the original, and the record too. Not built |
| **Record it under its own ID**, as discarded or refused | R7 is unchanged: each pending input ends in one record. Lookups for requests must skip that record, which `WorkflowTransaction.findInput` does |

Resets, deletions, replacing starts and changes of activities have no input receipt. Adding receipts would not cover the transitions of 0.3.0, so
`RolledBackInputs` derives the input from the records.

The stop marker is one transition ID in the workflow's state. Failover versions follow real time, so a comparison with a signal's origin orders the two.
A root without a run needed no new retention code: a tree could already consist of one refused input.

## What failed

- A retry after a discarded attempt was applied, and so would its own retry have been. The row of a signal's first acceptance is keyed by its failover version
  alone, so it sorted before the earlier record of the attempt. The lookup took the last row. It now takes the highest transition.
- A second cancellation of an open run wrote nothing, and so no marker. A signal-with-start that was stranded between the two started a run afterwards.
- I expected the check before a close to go with the held updates. Signals need it too, because the reconciler is paced.

## What remains

The report listed a lost update whose retry had reached another chain. [One more key](bugs/update-retried-in-another-chain.md) has since matched the two.
