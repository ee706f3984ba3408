# With multi-site durability, the retry of a late signal gets its first OK

- **Found by:** a tester (a model), in 1 of 773 signals under load.
- **Showed as:** a signal got `UNAVAILABLE`, was stranded, and became late. Its retry got OK, although no run had it.
- **Cause:** the retry of a late signal repeated the OK that its first attempt can have had. With multi-site durability, a stranded attempt has had none.
- **Open.** Answering `NOT_FOUND` in such a namespace takes one condition in `SignalHandler.signalWorkflow`. It violates `DefiniteRefusalInvariant`, by which a site refuses no signal that it stores.
  That rule and the promise of multi-site durability conflict here. Next step: exempt a signal that the winning branch has recorded as late, as a refusal before the tail's arrival is.
- **Test:** `StrandedLateSignalTest.retryOfALateSignalThatWasNeverConfirmedIsRefused`, an expected failure.
- **Why the simulator missed it:** `SignalDeliveryInvariant` accepts "late" for every acknowledged signal, whatever the durability.
