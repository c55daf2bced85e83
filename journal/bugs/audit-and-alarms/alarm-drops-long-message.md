# A long alarm dropped the message that held longest

- **Found by:** a model tester, by reading. A unit test reproduced it: a peak of 30 s was dropped, and messages of 5 s stayed.
- **Cause:** The time of a dropped message counted for its predecessor.
- **Fix:** From cluster version 4, a revision saves the duration of the dropped ones after it.
- **Test:** `TestDroppedRevisionsDoNotLengthenTheirPredecessorFromVersion4`.
- **Cost:** One snapshot field.
