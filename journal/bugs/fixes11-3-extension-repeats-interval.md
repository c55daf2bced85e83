# After a step back, an extension runs a completed OpenADR interval again (open)

- **Found by:** a model tester.
- **Symptom:** An extension by 5 s gave 8,699 Wh instead of 4,500.
- **Cause, by reading:** Only an open call moves a span with the step.
- **No fix was tried.** The expected failure is in internal/center/openadr/extension_test.go.
