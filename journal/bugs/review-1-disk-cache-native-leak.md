# The disk cache leaked native memory

- **Found by** an independent tester (a model), review.
- **Symptom.** Under ordinary load, resident memory grew without a limit: 1,020 MiB in 16,500 steps. No heap or buffer metric showed it.
- **Cause.** `SlotFile` passed heap buffers to a channel with `O_DIRECT`. The JDK copies them through a cached native buffer, and
  drops a cached buffer that is not aligned without freeing it.
- **Fix.** `AlignedFile` copies each read and write through an aligned buffer of a confined arena. The log, the only other user of
  `O_DIRECT`, already had its own buffer.
- **Test.** `SlotFileTest.readsAndWritesLeakNoNativeMemory` fails without the fix.
- **Cost.** One `malloc` and `free` per access. Not measured.
