# An inverter can execute a write after the lease (open)

ID: n-z-22

- **Found by:** a model developer, by reasoning. A test that holds one write confirms it.
- **Symptom:** A write that a gateway or the network delivers after its timeout starts its 3 s of power then, even after
  the lease.
- **Cause:** Model 704 has only a relative timer, and Modbus can neither date nor withdraw a request.
- **Fix:** None is possible in the controller: any write of a nonzero setpoint can be the delayed one. It sends no
  second write behind it, and the guard band covers the 3 s.
- **Test:** `TestKnownIssueDelayedWriteRunsAfterTheLease`.
- **Rejected or left:** An abortive close would drop a request that is still in the controller's own kernel, but the
  Modbus library does not expose its socket. The entry's other half, a slow inverter that falls back, is
  [fixed](permitted-latency-stops-inverter.md) for the documented latency. A slower one still delivers power
  with gaps.
