# A repeated update was applied twice, or reported as dropped (branches-10, b-6)

**Found by:** Two independent testers (models). After a reset and a continue-as-new, the chain applied an update ID again.
After a repeated start, the report listed an applied update as dropped.

**Cause:** The input ID of an update contains the origin run ID, which a reset and a repeated start change.

**Fix:** A reset that keeps updates records the earlier origins, up to 31. A client's request and a re-injection look the
update up under each, and a re-injection that finds it records it as accepted. The derivation of IDs is unchanged, so stored
IDs stay valid.

**Test:** `RepeatedUpdateTest`.

**Cost:** One lookup for each earlier origin. An update is forgotten at the next continue-as-new after a reset that excludes
updates or that an earlier release made.
