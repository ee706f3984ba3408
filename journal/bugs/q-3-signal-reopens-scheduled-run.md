# A stranded signal reopened a scheduled workflow beside the next one

- **Found by:** an independent tester (a model)
- **Symptom:** Two workflows of a `Skip` schedule were open, and the schedule tracked only the later one.
- **Cause:** A re-injected signal reopens a closed run that has no parent. A schedule acts on a close as a parent does.
- **Fix:** Such a signal is late, as for a child. The fold is unchanged.
- **Rejected on paper:** Tracking the reopened run, which would still overlap with the next one.
- **Test:** `StrandedScheduleEditTest.strandedSignalDoesNotReopenAWorkflowBesideTheNextOne`
- **Cost:** An operator must deliver that signal, also under `AllowAll`, because a run does not know its schedule's policy.
