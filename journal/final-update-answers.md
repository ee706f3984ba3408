# Each answer to an update is final

A client learns an update's acceptance, outcome or rejection only once a second site has it, and no update is re-injected. The first guess was that this
makes every answer final. Two tests showed otherwise.

| Case | Cause | Fix | Cost |
| --- | --- | --- | --- |
| The run closes during an accepted update, and the client gets a failure. A stranded signal reopens the run, which can complete the update | A reopening copies the Accepted event | Such a run is not reopened | The signal is late |
| An attempt waits in a paused node while its retry is rejected. It is then admitted again | A rejection is a successful response, so `RefusalTable` lacked it | The decision that rejects an update records the refusal | One fixed-size row is overwritten for each rejection |

Recording the refusal when the waiting call answers was rejected: the other attempt can be admitted in between, and a poll would record nothing.
Barring the update ID was rejected too, because Temporal validates a repeated ID again, and clients rely on that.

An update that an earlier release had re-injected can still await its worker in stored data. It is delivered, and is listed as dropped if it is rejected or its run closes.

Tests: `ConfirmedUpdateTest`, and `AbandonedAttemptScenarioTest.rejectedUpdateReachesNoWorkerWhenANodeResumes`.
