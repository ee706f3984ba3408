# "This attempt had no effect" for a termination that took effect

- **Found by:** a tester (a model), as record-4: 9 of about 45 such answers.
- **Showed as:** a termination within 2 s after replication had stopped got that message, and its workflow was terminated.
- **Cause:** the node's first attempt wrote and timed out. Its second was refused at admission, and the node passed on that attempt's message.
- **Fix:** `WorkflowRouter` removes the sentence once any attempt has failed without it. Local and relayed attempts both pass there.
- **Wrong guess:** that only the last retry passes the message on. A site that has lost its lease stops retrying at once, which the new invariant showed in seed 2101472.
- **Options:** the envelope's `is_retry` is also set after a refused admission, so the leader would never have said the sentence. An error detail would be cleaner than a suffix, but a leader of 0.4.0 sends none.
- **Tests:** `ControlOperationTest.errorSaysNoEffectOnlyIfTheCallHasNotWritten`, and `FinalRefusalInvariant`.
- **Cost:** none.
- **Why the simulator missed it:** it read status codes, and no messages.
