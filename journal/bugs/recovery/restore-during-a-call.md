# Sites charged against a call after a restore

**Found.** A model found it while it fixed ops6-5. On real processes, six sites imported 30 MW during a call for 6 MW, until
`commitment set`. They now rest until then.

**Cause.** A recovery kept the higher of the saved and the enforced share. A lost entry had released the saved one, and the
call had spent its charge.

**Fix.** While a call is active, a recovery adopts the share that the site enforces, so no floor falls. The allocator then
raises the shares over the charge that is present, and the rest shows as a deficit.

**Test.** `TestNoSiteChargesAfterARestoreDuringACall`.

**Cost.** That deficit lasts until the call ends. The call still gets no share before `commitment set`. The rule is part of
cluster version 5.
