# After `declare-lost`, a message got the stored failure of a command that had rolled back

- **Found by:** a tester (a model), who read [the fix that stores failures](message-applied-after-its-failure.md).
- **Showed as:** a signal to a workflow that did not exist failed. The surviving site had the stored failure and the target's later start, but not the sender's command. The sender issued it again, and was told that the running target did not exist.
- **Cause:** the failure's key was the sender's run and the message ID, which is equal on every branch by design.
- **Fix:** a message carries the failover version of its command, and the key includes it. Repeated deliveries of one command still share a key.
- **Options:** the version of the delivery would let a repetition after an ordinary failover take effect, which the stored failure exists to prevent.
- **Test:** `FailedMessageTest.commandThatIsIssuedAgainAfterItsLossIsDecidedAnew`.
- **Cost:** 2 or 3 bytes per command. The key is new in this release.
- **Why the simulator missed it:** no invariant asks whether a failure is true of its target.
