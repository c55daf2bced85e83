# A site does not log the refusal of its suspended session

- **Found by** a developer (a model), who ran the scripted simulations with the rules of a large fleet. Not run on real processes.
- **How it showed.** The check of F1 failed after a revocation during a cut. It learns of a dismissal from the site's log of failures, and so counted a part that had ended.
- **Cause.** A refusal on the stream of a suspended session ended the lease and the offline timetable, but was not reported. The site's log named the revocation only at its next dial.
- **Fix.** The dialer reports it like any other end of a session.
- **Test.** `TestOfflinePartMovesOnceASuspendedSessionIsRefused`.
