# guards-3, reports-1, guards-6, clients-8, guards-8, clients-12: the HTTP port had none of the controls of gRPC (fixed)

- **Found by** models that tested limits, access control and clients on real processes.
- **Symptoms.**

  | Row | Trigger | Effect |
  | --- | --- | --- |
  | guards-3 | One description with 22 MB of nested arrays, or `?pretty` on 2 MB | `OutOfMemoryError` |
  | reports-1 | 800 reads of a history of 1.6 MB, or 50 clients that retry | `OutOfMemoryError` |
  | guards-6 | A number of a million digits, from any key | All routes blocked for 35 s, also `/health` |
  | clients-8 | 1,000 waiting clients | Health checks got no connection, and HAProxy dropped the node |
  | guards-8 | A 403 of `/metrics`, `/api/nodes` or the origin policy | No audit record |
  | clients-12 | `xdc-redirection: false` | Ignored |

- **Cause.** The JDK's server gave each request a virtual thread, and all of them one limit on connections. It reports no disconnect. Responses became Gson trees of 40 to
  50 times their size, and waited for one lock outside any budget. The console had a parser of its own, and the HTTP API its own headers.
- **Fix.** The listener runs on Netty, on a loop that answers the health checks itself. `HttpCapacity` bounds calls per namespace, connections, bodies and responses, and a call's
  context has the response budget that gRPC calls have. `JsonPrinter` writes a stream, and copies a payload after a check without a tree. The role is checked before the parse.
  The console uses the decoder and the printer of the HTTP API, and both transports `CallHeaders.parseHeaders`. `HttpRouter` audits each refusal that the API does not.
- **Options.** Budgets around the JDK's server leave the shared connection limit and the missing disconnect. A second port for health checks changes every balancer's
  configuration. A printer that pauses for its reader needs a thread per slow client.
- **Wrong guess.** Unpaired surrogates seemed to need a check. Gson's strict mode refuses them.
- **Test.** `HttpConnectionTest`, `HttpListenerTest.refusalsOfTheListenerAndOfARouteAreAudited`, and `JsonConversionTest`, which compares the printer with protobuf's on every response type.
- **Cost.** Pipelined requests get no response. `pretty` is ignored beyond 8 MiB of indentation. One thread converts the messages over 16 KiB, and all HTTP clients share the
  response budget, so slow readers can delay other large reads.
- **Why it was missed.** The simulator calls the dispatcher directly, and `check` uses only gRPC.
