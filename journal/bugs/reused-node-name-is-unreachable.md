# A node that reused a removed node's name at another address got no replicas

- **Found by** a tester (a model), with `reused_node_name_is_unreachable.py`.
- **Symptom.** The node joined and was ready, but `node add` never returned.
- **Cause.** Its peers preferred the address that their configuration had at their start to the one that the site had registered since.
- **Fix.** A configured address ends when the peer, which had registered exactly that address, registers another.
- **Rejected.** Preferring every learned address. A configured one can be a proxy that the peer does not know. So a node that restarts with an outdated file still dials the old address.
- **Test.** `TcpPeerNetworkTest.dialsAConfiguredAddressUntilThePeerMovesAwayFromIt`. The simulator's network has no addresses.
