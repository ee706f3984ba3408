# Salvage by input ran a step again long after a later result

- **Found by** a reading of [the earlier fix](k11-wait-for-a-tail.md) (a model).
- **Symptom.** The losing branch charged x and then y. The winner salvaged y, completed 256 other marked steps, and then charged x again.
- **Cause.** When the entry of y left the list of recent inputs, only a bound remained: every lost result up to y counted as used.
- **Fix.** An entry that used a lost result moves to a second list, `salvaged_inputs`. The winner's own steps no longer displace it.
- **Test.** `SalvageTest.salvagesByInputLongAfterALaterResult` and `salvagesByInputInReverseOrder`.
- **Cost.** About 25 bytes of state for each salvaged marked step beyond the last 256 marked steps, and 100 KiB at most, until the current run is deleted.
- **Remains.** That list has 4,096 entries, and the lowest origin leaves it for the bound. A step runs again if the winner has first used more lost results than that
  which followed it: `SalvageTest.resultIsUsableAfterThousandsOfLaterResults` is an expected failure. An exact record needs an index outside the state.
