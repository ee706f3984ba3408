# Temporal's HTTP API

## Problem

A carrier's webhook could not start or signal a workflow without a service that has an SDK.

## Design

`HttpBinding` reads the `google.api.http` rules from the descriptors, so no route is written by hand. A call passes the same `ApiDispatcher` as gRPC, and
`ClientMessages` applies the same limits. The payload shorthand is a rewrite of the JSON tree before protobuf's parser and after its printer, guided by the descriptors.

| Option | Result |
| --- | --- |
| Jackson's trees, which the server already uses | Not built. They store a number as a double or a decimal, which changes `-0.0` or the text of an exponent. Gson, which protobuf's parser needs anyway, keeps the text |
| An own protobuf JSON codec with a hook for payloads, as Temporal has | Not built. It would save one parse, and repeat the rules for durations, field masks and `Any` |
| A body of 4 MiB, as for gRPC | Not built. The listener reads a body before any budget applies, on up to 1,000 connections |

## Differences from Temporal 1.31

`HttpApiIT` compares the status, the code and selected values of 35 requests with the development server. These differences are intended:

| Input | Temporal | Here |
| --- | --- | --- |
| The payload `12345678901234567890` | Reads back as `12345678901234567000` | Unchanged |
| A workflow ID with `%2F` | 404 | The slash is part of the ID |
| A JSON payload that looks like a full form | By its source, printed as it is, so that it reads back as another payload | Printed in the full form |

## Trial with curl

Three sites of one node on three shared cores, just after their start. A signal that was repeated at the new site after a graceful failover appeared once.

| Call | Time |
| --- | --- |
| 200 small signals on one connection | p50 6.6 ms, p99 28 ms |
| A signal of 958 KB, with 28,000 objects | 170 to 290 ms |
| A history page of 1.7 MB | 190 to 290 ms |
| A body of 1.9 MB | Refused in 16 ms |
