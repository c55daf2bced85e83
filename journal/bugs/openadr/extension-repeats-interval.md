# After a step back, an extension ran a completed OpenADR interval again

ID: fixes11-3

- **Found by:** a model tester.
- **Symptom:** An extension by 5 s gave 8,699 Wh instead of 4,500.
- **Cause:** A closed call blocked its interval only if it covered all of it. The same happened if the call had completed
  before the step.
- **Fix:** A span omits the time that a closed call of its interval has delivered. The extension runs at its own time.
- **Tests:** `TestExtensionRepeatsNoCompletedIntervalAfterAStepBack` and
  `TestExtensionRepeatsNoIntervalThatCompletedBeforeAStepBack` failed without the fix. On real processes, an event of
  5,000 Wh delivered 7,809 Wh before, and 4,995 Wh after.
- **Cost:** None measured.
