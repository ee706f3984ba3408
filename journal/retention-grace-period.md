# A grace period for a shorter retention

**Problem.** `--retention 7y` was refused, so a tester (a model) wrote months as `m`. All sites had deleted the closed runs 10 s later.

| Option | Verdict |
| --- | --- |
| A confirmation prompt | Temporal's CLI and the SDKs would bypass it |
| Each partition delays the change that it observes | A restart or a new site would have to know when the change was made |
| The namespace's record has the previous retention and an end time (chosen) | One place for every client, and it survives restarts and failovers |

The record has one previous retention, not a list. A second reduction restarts the period with the longest value, which can only keep more data.
A backup that is taken between the mistake and its correction would delete at once after a later restore. A restore of the directory therefore resumes the period.
A site of release 0.3.0 ignores the field, so a reduction is refused until the deployment has format version 4.

## Paths

The same tests wrote a backup to a local directory named `s3:`. Expanding `~` and variables was rejected: a node whose data is in a
directory named `~` would start on an empty one after the upgrade. Every such path is refused instead.
