# Cents became whole units

ID: inputs-20

A model tester of the file imports found that `Price (¢/kWh)` in Windows-1252 gave 8,500 in place of 85 per MWh.

**Cause.** The undecodable sign became a replacement character, and any unknown currency counted as a whole unit.

**Fix.** A unit with an undecodable or unknown currency, or a subunit in a title or another column, needs
`--price-unit`. Mills and more names of cents are converted.

**Test.** `TestPriceInASubunitIsConvertedOrRefused` failed without the fix. The tester's script and its control pass.

**Cost.** It cost nothing measurable.
