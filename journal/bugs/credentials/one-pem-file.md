# Enrollment and renewal destroyed a file with both certificate and key

Found by a model tester (tools-14). Each replaced the whole file with one of the two.

A renewal now keeps the file's other PEM blocks, and an enrollment refuses one path for both before it uses the token.
`TestOneFileForCertificateAndKeySurvivesEnrollmentAndRenewal` shows it. No cost.
