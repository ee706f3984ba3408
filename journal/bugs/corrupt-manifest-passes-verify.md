# `backup verify` accepted a corrupt manifest

**Found by:** An independent tester (a model), operator's tools. One flipped bit in the key `appliedIndex` passed `verify`, and the
restore never ended.

**Cause:** The manifest had no checksum, and its parser ignored unknown keys. Only the restore checked that every partition is listed.

**Fix:** The manifest has a CRC32C. `BackupFiles.readManifest`, which both commands use, also refuses unknown keys and missing groups.

**Test:** `BackupFilesTest` flips every bit.

**Earlier releases:** Their manifests have no checksum, so `readManifest` compares the backup ID, the site and each applied index with the
snapshots (`manifestWithoutAChecksumMustMatchItsSnapshots`). Nothing repeats the time, the node names or the deployment. The time is only shown and breaks
a tie between equal directories, the node names are unused, and the restore compares the deployment with the configuration.
