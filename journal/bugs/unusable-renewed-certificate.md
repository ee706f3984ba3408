# A renewed peer certificate that no peer accepted replaced the working one (fixed)

- **Found by** a model that tested the operator's tools, with a renewal that lacked the client authentication usage.
- **Symptom.** Each node logged `Reloaded`, and `--check-config` passed. After a later interruption of the links for 2 s, no site got a lease.
- **Cause.** `TlsMaterial` checked only the dates and the key. Open connections hid the defect.
- **Fix.** A load, which is also the start and `--check-config`, makes the checks of a peer: the chain against `ca-file` for both usages, and the node's name, through the same
  `PeerCertificates` as the handshake. The client certificate must allow server authentication.
- **Options.** A trial connection to a peer depends on that peer being up. Closing the open connections at a reload only makes the outage immediate.
- **Test.** `PemFilesTest.refusesAPeerCertificateThatNoPeerAccepts`. `PeerAccessIT` now builds its bad peers without a node's loader.
- **Cost.** A node whose `ca-file` lacks its own CA no longer starts. A node cannot know the `ca-file` of its peers.
- **Why it was missed.** The simulator has no TLS, and the tests renewed only with valid certificates.
