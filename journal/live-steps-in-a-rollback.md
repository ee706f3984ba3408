# Live steps in a rollback

## Problem

A stranded tail arrives in log order, paced, over a minute. A signal precedes the result of its step, so the activity that a re-injected signal causes must wait, or it runs twice.
The active site could not tell which activities have a result on the way, and postponed all activities of such a run until the partition's tail had ended.
On 3 x 10 machines, live steps then had a p99 of 31 and 53 s.

## Options

| Option | Verdict |
| --- | --- |
| Do not wait | Repeats saved steps. |
| Send where each workflow's tail ends | Not enough. The tail of a busy workflow ends where the partition's does, and busy workflows get the live signals. |
| Exempt the log from pacing up to the awaited entry | One entry near the end unpaces the whole partition. |
| Fetch the tail of every workflow that would wait | A round trip and a postponement for nearly every fork. A busy workflow gets all its signals at once, ahead of its live ones. |
| An index of the tail's outcomes, by step key and input key | Chosen. Salvage needs an equal key, so any other activity has nothing to wait for. |
| For an activity in the index: store its workflow's tail in the tree, ahead of the log | Rejected. The site could then accept a child of a transition that it cannot ship (R5), and block a third site if the source dies. |
| For an activity in the index: fetch only its workflow's inputs and outcomes | Chosen. They go into the rows that the log writes again later. A standby already handles that order, since it can get a re-injected copy before the original. |

The index is exact except for hash collisions, which cause a fetch. If it takes over 2 s, the tail is trimmed, or a partition has over 262,144 hashes, every waiting workflow is fetched.
Both are only in the leader's memory, and a new leader asks again.

Two details were found by reading, not by a test. A load skipped the salvageable steps of a tree without a losing branch, but a fetched tail can precede that branch.
And a lost failure is compared with the branch that saved it, for which its last stored ancestor now stands.

Steps of formats 1 and 2 get their keys from a scan of the tree, so such a deployment waits as before. A tail of format 2 that is still arriving when the deployment is raised to 3 can repeat a step on another task queue.

Messages still wait for the partition's tail, if their sender or target has a partial tail and no write under the new version. Sending a stranded message earlier would fork targets whose tails have not begun to arrive.
