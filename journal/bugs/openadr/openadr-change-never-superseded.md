# A change of the OpenADR settings is never superseded (clients12-7)

- **Found by** a model tester. A Disable whose response was lost stayed `enforced` after `openadr set`, so the console
  dropped a second Disable.
- **Cause.** `listWrites` had no case for it. Every other operation that sets a value has one, or a progress of its own.
- **Fix.** It lists the settings as one value.
- **Cost.** None.
- **Test.** `TestLaterOpenADRSettingsSupersedeEarlierOnes`. The tester's script passes on real processes.
