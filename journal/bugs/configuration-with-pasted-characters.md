# Pasted characters in the configuration

- **Found by** an independent tester (a model).
- **Symptom.** A tab or a no-break space inside braces was refused. A zero-width space or typographic quotes became part of `data-directory` without an error.
- **Cause.** `YamlCodec` normalized no spaces next to braces or before a comma, and YAML allows the other characters in a value.
- **Fix.** It normalizes those spaces too. An unquoted value with a format character or a typographic quote is refused, with its line and code point.
- **Tests.** `ConfigFileTest.ignoresTabsAndNoBreakSpacesInsideBraces` and `refusesAnInvisibleCharacterOrATypographicQuoteInAnUnquotedValue` failed before.
- **Cost.** A value that needs such a character must be in ASCII quotes. No random check generates configurations with them.
