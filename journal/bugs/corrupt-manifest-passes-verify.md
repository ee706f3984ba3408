# `backup verify` accepted a corrupt manifest

**Found by:** An independent tester (a model), operator's tools. One flipped bit in the key `appliedIndex` passed `verify`, and the
restore never ended.

**Cause:** The manifest had no checksum, and its parser ignored unknown keys. Only the restore checked that every partition is listed.

**Fix:** The manifest has a CRC32C. `BackupFiles.readManifest`, which both commands use, also refuses unknown keys and missing groups.

**Test:** `BackupFilesTest` flips every bit.

**Limit:** A manifest that an earlier release wrote has no checksum, so a changed digit in it can still pass.
