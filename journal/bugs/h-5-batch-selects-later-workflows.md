# A stranded batch ran again, and deleted workflows that had started after it

- **Found by:** an independent tester's (a model's) record of requests
- **Cause:** The first step took the newest run at its own time as the cutoff. If the tail arrived in parts, the new site ran that step again, at a
  much later time, and rolled the old site's progress back. A list of workflow IDs had no cutoff at all (h-7).
- **Fix:** The start stores the cutoff. A workflow ID without a run ID selects only a chain that began before it. No step runs while the batch's
  tail is arriving.
- **Test:** `BatchCutoffTest`
- **Cost:** A start needs a list, so every partition must have a leader. Each workflow ID without a run ID costs one or two descriptions.
