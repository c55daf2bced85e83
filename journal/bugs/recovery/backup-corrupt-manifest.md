# No backup succeeded after one voter's manifest was damaged

Found by a model tester (tools-11). Each backup, and one of two concurrent ones, ended with "unexpected EOF".

The voter did not report the checkpoint's error as corruption, and had sent status 200 before it opened the telemetry. It
now repairs itself, and sends nothing until that export has begun, so the client tries another voter.
`TestExportReportsACorruptManifest` and `TestBackupWritesNothingIfTheTelemetryCannotBeExported` show it.

Cost: the voter holds the control state in memory at the start of a backup.
