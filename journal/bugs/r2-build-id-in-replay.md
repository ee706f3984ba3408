# A replay saw an empty build ID

- **Found by:** the Python SDK's tests, run by a model
- **Symptom:** `get_current_build_id()` returned `""` in a replay, and a workflow that branched on it was stuck.
- **Cause:** The worker sends its build ID as `binary_checksum`, and reads `worker_version` in a replay.
- **Fix:** The Completed event has both. Events that are already stored do not change.
- **Test:** `WorkflowTaskTest.recordsAnUnversionedBuildIdWhereAReplayReadsIt`
- **Cost:** The build ID is stored twice in each completed workflow task.
