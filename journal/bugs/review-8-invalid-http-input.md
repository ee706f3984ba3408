# review-8, review-9: the HTTP API replaced invalid text and dates (fixed)

- **Found by** a model that compared the code's assumptions with the libraries.
- **Symptom.** `POST /workflows/M%F6ller/terminate` terminated `M%FCller`. Unescaped UTF-8 in a query matched nothing. The end time `2097-25-03` was stored as 2099-01-03.
- **Cause.** `URLDecoder` replaces invalid bytes by U+FFFD, and the JDK's server read each byte as one character. The timestamp parser of protobuf 3.25 is lenient.
- **Fix.** `RequestTarget` decodes escaped and raw bytes as strict UTF-8, once for all routes. `RequestDecoder` parses timestamps with `java.time`. Both failures are status 400.
- **Options.** Refusing all raw non-ASCII bytes would break `curl` with a URL as typed.
- **Test.** `HttpConnectionTest.urlThatIsNotUtf8IsRefused`, `urlNamesTheWorkflowInUtf8` and `JsonConversionTest.invalidDateIsRefused`.
- **Cost.** None.
- **Why it was missed.** The simulator and `check` send no HTTP, and the differential test sent only valid text.
