# K12: `rollback steps` had no row for a local activity that ran on both branches

- **Found by** a model that read the manual.
- **Symptom.** The report only counted the local activities that had rolled back.
- **Cause.** It tracked attempts that the server dispatches.
- **Fix.** Each local activity's marker counts as one execution, and is matched like any other step. The marker formats are those of Java SDK's
  `LocalActivityMarkerUtils`, Go's `localActivityMarkerData`, and a history of the Python SDK. Only Java records the input.
- **Test.** `LocalActivityReportTest`: `localActivityWithoutAnInputIsPossiblyRepeated`, `localActivityWithAnEqualInputIsRepeated`.
- **Cost.** A report parses up to 4 KiB of JSON for each marker that it reads.
- **Limit.** A local activity whose workflow task never completed has reached no server.
