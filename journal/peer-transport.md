# The peer transport

## Problem

Raft messages, forwarded requests, leases and log shipping all pass between nodes, and the same code has to run in the simulator.
A grpc-java unary call costs 37 to 49 µs, against a budget of 500 µs per step, and it cannot run on a virtual clock.

## Design

Calls and timeouts (`PeerTransport`) sit on a network of opaque frames, so the simulator replaces only the bottom layer. A request
has a 17-byte header: kind, a hash of the method name, a routing key and a call ID. None of the choices below was benchmarked
against its alternative.

| Question | Choice | Why not the alternative |
| --- | --- | --- |
| How does a request name its group? | A routing key in the header | A wrapper message serializes and copies every request twice, and makes local calls serialize too. |
| Timeouts | One timer for the earliest deadline | A timer per call has to be cancelled on its loop, which is a thread hop per call. |
| Which connection carries a reply? | The newest one, whoever dialed it | One-way connections need the caller's address, which another site lacks for a node that was just added. |
| Detecting a dead connection | Whoever reads data writes something within 1 s. Whoever writes and then hears nothing for 5 s closes. | Heartbeats on 90 x 89 x 2 idle connections are 16,000 frames a second. A ping can wait behind a large frame on a slow link. TCP alone takes minutes. |
| When is a retry safe? | The network hands back frames of which no byte was written | With lazy connections, `send` succeeds before the refusal is known, so every call to a dead node would have an unknown outcome. |

Call IDs start at a random value. Otherwise a late response to a node's previous process could complete a new call.

Which thread serves a connection is in [socket-loops.md](socket-loops.md).

## TLS

Peers check the certificate's DNS name against the identity in the hello, not against the address. A CA signature alone would let
any certificate of that CA, such as a web server's, join. Checking the address does not work for accepted connections, or through a relay.

Server CPU per step on three nodes at 2,000 steps/s, in alternating runs at a load average of 50 to 83 on 32 vCPUs:

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Plaintext | 1,544 µs | 2,200 µs | 1,968 µs |
| Client TLS, mutual TLS and an API key | 1,908 µs | 2,125 µs | 2,093 µs |

The medians differ by 125 µs, which is less than the noise. The first run of each kind was saturated, which batches better. This uses
the JDK's TLS engine; BoringSSL through netty-tcnative was not tried.
