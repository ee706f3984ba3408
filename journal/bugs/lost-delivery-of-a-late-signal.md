# The acknowledged delivery of a late signal is not re-injected

- **Found by:** a tester (a model), as record-3.
- **Showed as:** a failover stranded the delivery, by `rollback deliver-signal` or by a client's retry. The open run lacked the signal, which was late again.
- **Cause:** any record of the input on the winning branch accounted for it, also the one that had made it late. The delivery kept an earlier origin, so nothing told it from the first acceptance.
- **Fix:** a delivery is its own origin, and a late record covers only origins up to the one that it names. That also covers an attempt that is accepted after an earlier one was refused.
  A delivery that resets a closed run is answered once it is confirmed, because re-injection would not repeat that reset.
- **Options:** confirming every delivery would make a client's signal wait for a second site. With the late record as the origin, the signal would overtake those that preceded its delivery.
- **Tests:** `StrandedLateSignalTest`, and `SignalDeliveryInvariant`.
- **Cost:** a delivery to a closed run takes a round trip, and needs a standby. The index row of a late signal has one more field, which earlier releases ignore.
- **Why the simulator missed it:** its workloads delivered no late signal, and the invariant accepted "late" for every signal.
