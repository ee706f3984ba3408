# The matching times of a wholly excluded spec failed for any range

- **Found by:** an independent tester (a model), as a lead
- **Cause:** The search for the next time ignored the end of the range, and used up its comparisons.
- **Fix:** It ends with the range.
- **Test:** `SpecTimesTest.searchOfARangeEndsWithItAlthoughExclusionsHideAllTimes`
