# One endpoint's certificate error failed every command

Found by a model tester (tools-6). The old name of a replaced voter pointed at a machine with another certificate.

The error ended the loop over all endpoints. It now does so only once every endpoint has failed that way.
`TestCertificateErrorEndsACallOnlyAtEveryEndpoint` shows it.

Cost: with a wrong CA and an endpoint that is down, the error comes after the timeout.
