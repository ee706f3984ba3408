# The time zones EST and MST were refused

- **Found by:** an independent tester (a model), features
- **Symptom:** A schedule or cron string with one of them was invalid.
- **Cause:** `ZoneId.of` omits `EST`, `MST` and `HST`.
- **Fix:** `Times.parseZone` maps them to their offsets.
- **Test:** `CronSchedulesTest.acceptsTheZonesThatHaveOnlyAnAbbreviation`
- **Cost:** None.
