# A full disk stopped the upload of large histories, and so their deletion

- **Found by** a tester (a model), on real processes.
- **Symptom.** The store failed until closed runs of 10 MiB had filled the disk to its reserve. After its return, none was archived or deleted, starts stayed refused, and nothing was logged.
- **Cause.** A history above 8 MiB is copied to a temporary file, which refused to use the reserve at all. The collector took that for a run that is not yet final.
- **Fix.** On a full disk, these files together may take half of the free space. A refusal counts as a failure of the archive, so it is logged and raises the alert.
- **Test.** `SingleSiteArchiveTest.historyAboveTheBatchSizeUsesUpToHalfOfTheReserveOfAFullDisk` failed before.
- **Why the simulator missed it.** Its random histories are small, and its full disks fail every write.
- **Cost.** During an upload, work in progress has half of the reserve.
