# A recovery cancelled the utility's announced calls

Found by a model tester (ops-1). After a restore, an OpenADR event got 0 W, and the alarm blamed an operator.

`StartEpoch` ended every open call, and the OpenADR client took that for an operator's end. Calls now stay open, and the
command lists them. `TestRecoveryCancelsOrdersAtCalendarTimeAndKeepsCalls` shows it, and the tester's script passes.

Cost: a call that an operator ended after the backup runs again unless it is ended again.
