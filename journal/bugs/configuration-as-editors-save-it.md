# Configuration files with tabs, no-break spaces or Windows-1252

**Found by** a tester (a model) of 0.4.0.

| File | Before | Now |
| --- | --- | --- |
| A tab after a colon, which is valid YAML | Refused as indentation by the parser | Read like a space |
| A no-break space after a value | It became part of `data-directory` | Read like a space |
| Windows-1252 | `Input length = 1`, without a line | Read if only comments have such bytes. A value with them is refused with its line |

A path that was written with a trailing no-break space changes its meaning. The changelog has that step.

**Tests:** three cases of `ConfigFileTest`. **Cost:** none.
