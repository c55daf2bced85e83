# "Free the sites" named one limit and ended two

- **Found by** an independent tester (a model), in the console.
- **How it showed.** New OpenADR settings were refused for the charge limit. The confirmation that followed also ended the discharge limit.
- **Cause.** `checkMappedLimits` returned at the first limit.
- **Fix.** The refusal names each limit that the settings would end.
- **Test.** `TestRefusalOfSettingsNamesEachLimitThatTheyWouldEnd`.
- **Cost.** None.
