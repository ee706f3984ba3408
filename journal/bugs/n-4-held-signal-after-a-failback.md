# A graceful failback lets a held signal overtake its update (open)

- **Found by** an independent tester (a model), in the review of the fix of branches-5.
- **Symptom.** The operator failed back while a worker ran the task of a re-injected update. The task failed, its local activity ran again, and the signal was handled first.
- **Cause.** The held inputs are buffered before the completion, and `ReinjectionHandler.reinjectInput` replaces a task of an earlier version, which is the one being completed.
- **Not fixed.** The finder suggests skipping that replacement for held inputs. The earlier order, signal first in every case, was worse.
- **Test.** None.
