# A call's reference reached the terminal with its control characters

Found by a model tester (tools-16). Tables now quote any cell that has one, which also covers saved references and the
utility's event IDs. The API refuses such a reference.
`TestTableEscapesControlCharacters` and `TestCallReferenceWithAControlCharacterIsInvalid` show it. No cost.
