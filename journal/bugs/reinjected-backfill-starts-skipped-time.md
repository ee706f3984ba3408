# A re-injected backfill under `Skip` started a time that the old site had skipped

- **Found by:** an independent tester (a model), as a lead. The test reproduced it.
- **Cause:** Its first time had finished at the old site and left the buffer, so the second found no running workflow.
- **Fix:** A finished orphan of a backfill skips the buffered times of the same request under `Skip`.
- **Test:** `StrandedScheduleEditTest.backfillUnderSkipStartsNoTimeThatTheOldSiteHadSkipped`
