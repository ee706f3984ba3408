# A window whose tail had arrived is reported as lost

- **Found by:** a tester (a model), as a lead.
- **Showed as:** after a forced failover, the old site handed over its tail and later lost its disks. `describe` and the reports then called the window lost, for good.
- **Cause:** the directory marks every failover from a site that loses its disks. It does not know what the partitions have received.
- **Fix:** `CompleteVersions`. A source with its own disks names its ended versions in the watermark exchange, and a site that has reached those watermarks stores that
  and passes it on. A window is lost only if some partition lacks that record.
- **Not used:** the existing `drained_sites`. A wiped source counts as drained as soon as it stores a later version, which would hide a real loss.
- **Test:** `StaleDirectoryTest.windowWhoseTailHasArrivedIsNotReportedAsLost`, formerly an expected failure, and `windowStaysLostAfterItsWipedSourceHasCaughtUp`.
- **Cost:** a few bytes per forced failover in each exchange. A source that never ran this release still gives a lost window.
