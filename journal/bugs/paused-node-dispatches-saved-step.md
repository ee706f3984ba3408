# A node that resumed from a pause dispatched steps that were already saved

- **Found by** an independent tester (a model), record of requests.
- **Symptom.** A node was paused for longer than an activity's timeout. Another worker completed attempt 2. The node then answered its open polls with attempt 1, 1.5 s after the acknowledgement.
- **Cause.** For a late reply of the leader, `PollQueue.deliverTask` checked only the lease. Eager tasks in the response to a workflow task or a start had no check at all.
- **Fix.** If a reply is over 250 ms late and the task's timeout can have passed since the first claim, the node asks the leader again. An eager task in that state is omitted. A workflow task's token now carries its timeout.
- **Not chosen.** Asking again for every late reply. Under overload each answer is late, so no task would be delivered.
- **Remains.** A pause between the check and the write to the socket cannot be told from a delay in the network.
- **Test.** `PausedNodeDispatchTest`.
