# o-2: messages that waited in one namespace stopped those of all others

- **Found by** an independent tester (a model), with a record of requests against the promises.
- **Symptom.** With one link cut, over 1,024 workflows of a two-site namespace waited in one partition to start a child. No child started in any other namespace until the link healed.
- **Cause.** A partition had 1,024 senders for all namespaces, and a sender keeps its slot while it awaits a confirmation.
- **Fix.** Each namespace can always have 128 senders.
- **Test.** `OutboxIsolationTest`.
- **Cost.** A partition can hold 128 more senders for each namespace that waits.
