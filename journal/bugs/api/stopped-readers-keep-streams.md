# Readers that read nothing kept their streams

**Found.** An independent tester (a model) opened a token's 16 streams and read none. A 17th was still refused after a minute.

**Cause.** A stream sends about 1 KB every 2 s, which the kernels' buffers accept for minutes, so no write timed out.

**Fix.** After a node has refused a stream, each open one sends 512 KiB of comments, with its own unsent data limited to 16 KiB. A reader that has stopped
then blocks a write, and is disconnected 10 s later. Ending every stream after a fixed time would have interrupted plain `curl` readers.

**Test.** `TestRefusedStreamsMakeAnOpenOneSendItsPaddingOnce`. The tester's script gets its stream after 14 s.

**Cost.** That traffic, at most every 30 s and only at the limit. A client library that buffers more than 512 KiB by itself is found only after several refusals.
