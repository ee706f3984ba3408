# storage-5: a returning node could not reach a leader that had joined meanwhile

- **Found by** an independent tester (a model), storage.
- **Symptom.** A node that was down while another joined stayed `dead` for as long as the new node led the site metadata group.
- **Cause.** Peers named the leader without its address, and addresses came only from that leader.
- **Fix.** `FindLeaderResponse` has the address. The metadata leader also announces itself to silent members twice a second, which covers a node
  that knows no live peer at all.
- **Test.** `ReturningNodeTest.rejoinsWithoutTheAddressOfTheMetadataLeader`. The simulated network now models which addresses a process knows.
- **Cost.** Two small messages per second and silent member.
