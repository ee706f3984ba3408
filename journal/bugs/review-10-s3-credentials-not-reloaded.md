# A replaced S3 credentials file was not always reloaded

**Found by** a reviewer (a model), and shown on a real node.

**Symptom.** After `mv` of a file that was written before the node's last load, the node kept the revoked key.

**Cause.** The SDK reloads only if the modification time follows its last load.

**Fix.** `CredentialsFile` reads the file for each call. A comparison of times or sizes would miss other replacements.

**Test.** `S3FaultTest.credentialsFileIsReloadedWhateverItsModificationTime`.

**Cost.** One read of a small file per store call.

**Why the simulator and `check` missed it.** Neither uses the S3 client.
