# A repeated `cluster add-gateway` wrote a second node with the same address

- **Found by** an independent tester (a model).
- **Cause:** Only the voters' addresses were compared.
- **Fix:** The gateways in the cluster directory are compared too, unless they were removed or precede every voter.
- **Test:** `TestGatewayAddressIsReusedOnlyAfterARemovalOrARecovery`.
- **Cost:** Remove a gateway before you issue another for its address. A gateway that is older than every voter, or
  whose file has left the directory, is not compared.
