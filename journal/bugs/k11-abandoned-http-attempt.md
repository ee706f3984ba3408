# K11, J1: an abandoned HTTP attempt took effect after its retry was refused (fixed)

- **Found by** a model's audit: an update and a signal, in 2 of 11 runs.
- **Cause.** A call that matches a stored refusal [probes its client](../refusals-after-retries.md). For HTTP calls the probe always succeeded, and a disconnect cancelled nothing.
- **Fix.** The end of a connection's input cancels its call. `TcpProbe` sends one byte of `HTTP/1.1 `, with which every response starts, and waits until `TCP_INFO` shows
  it acknowledged on an established socket. A closed socket answers with a reset. A call counts as sent after its connection's last probe, as in gRPC.
- **Options.**

  | Option | Result |
  | --- | --- |
  | Only cancel on a disconnect | A resumed node reads the request before the end of the input, and a network can deliver the two far apart |
  | Fail every probe with 503 | The retry of a live client matches the same refusal, for ever |
  | An interim response, 102 | Python's `http.client` takes it as the final one |
  | A redirect with a nonce | `curl` and most webhook senders do not follow it |

- **Test.** `HttpConnectionTest.disconnectCancelsTheCallAndFailsItsProbe` and `waitingClientPassesProbesAndGetsAnIntactResponse`.
- **Cost.** After a failover, a write on a new connection takes one more round trip to its leader and one to its client. A client that ends its output before the response,
  as `nc -N` does, counts as gone: it gets 503 for a probed write, and no large response.
- **Why it was missed.** The simulator's clients all have a probe.
- **Remains (K15, K61).** A proxy that terminates the probed protocol answers the probe itself. An attempt takes effect if that proxy has delayed the cancellation too. No
  server can tell this from a live client. Without epoll, the probe sees only an end of the input that has arrived.
