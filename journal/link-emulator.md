# Emulating the links between sites

## Problem

The demo, the checker and the benchmarks need 40 to 150 ms between sites, packet loss, cuts and
stranded replication, on a developer's machine, with no fault-injection code in the server.

## Options

| Option | Why not, or why |
| --- | --- |
| `tc netem` and network namespaces | Real packet loss, but needs root and Linux, and cannot hold replication while leases flow unless each traffic class has its own port. Not built. |
| Hooks in the server's transport | Test code on the production path. Not built. |
| A TCP relay process | Chosen. Each node's file lists emulator ports as the other sites' addresses. The 8-byte preamble of a connection names its traffic class, also under TLS. |

## Loss

A relay that only delays "lost" bytes makes loss look cheap: throughput stays unlimited, and striping
over several connections would appear useless. The model therefore also keeps a Reno window per
connection. At 150 ms and 1% it stays within 25% of the Mathis formula's 0.95 Mbit/s (`TcpModelTest`).
CUBIC and BBR do better on real links, so figures under loss are pessimistic.

## What a cut does to buffered bytes

Delivering everything after `heal` is what TCP does, and it tests stale lease messages. But it would
also deliver the bytes of a site that was killed during the cut, and nothing would be stranded.
Discarding everything would never test stale messages. So bytes wait, except when the sender closes
during the cut. The relay sees that close only while it keeps reading, so a connection whose buffer
fills up is reset as well.

## Links inside a site

Cutting one node needs a port per pair of nodes: 72 for 3 x 3, but 8,010 for 3 x 30, and an extra hop
on every Raft message, which would distort benchmarks. It is an option, `--relay-node-links`, that the
node-fault scenarios turn on. By default there is one port per node and remote site.

## Known gap

Nodes that are already running learn an added node's address from the wire, so their connections to it
bypass the emulator until they restart with the rewritten files.
