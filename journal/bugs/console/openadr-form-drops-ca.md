# The OpenADR form deleted the CA certificate

ID: console-19

A model tester of the console found that editing the URL deleted `ca_certificate`, which the form cannot restore.

**Cause.** The form sent the certificate only for an unchanged URL.

**Fix.** It is always kept, and the confirmation says so when the URL changes.

**Test.** `TestOpenADRFormKeepsTheSettingsThatItCannotEdit`, in a browser. It failed without the fix.

**Cost.** It cost nothing measurable.
