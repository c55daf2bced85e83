# Cancelling an order did not name a sale that then fell short (trading-19)

**Found.** A model tester cancelled an order that had displaced a sale and spent its energy, and got no warning.

**Cause.** The list of changes that can affect a schedule lacked the cancellation of an order and the end of a call.

**Fix.** Both are checked.

**Test.** `TestTraderWorkflow`.

**Cost.** One forecast for such a change while a schedule is open.
