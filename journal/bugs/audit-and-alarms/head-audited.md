# A HEAD request wrote a false audit record

Found by a model tester (api-11). A client token could record "saved" changes of other sites.

The router took HEAD for a read, and the audit took it for a change. It is now handled as GET from the start.
`TestHeadRequestIsNotAudited` shows it. No cost.
