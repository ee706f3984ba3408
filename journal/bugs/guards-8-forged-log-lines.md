# A writer could forge audit records

- **Found by** an independent tester (a model), guards.
- **Symptom.** A batch's job ID with line breaks put a line in the format of an audit record into the log.
- **Cause.** Each log call had to escape its own arguments, and most did not.
- **Fix.** The text layout escapes control characters in every record, and indents every line of a stack trace.
- **Test.** `ProcessLoggingTest.textOfAUserStartsNoLine`.
