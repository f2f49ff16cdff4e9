# H8a: a connection accepted at the instant of a freeze was not reset

**How it showed.** By reading, and then in a staged test. That one client waited for its own timeout.

**Cause.** The replica accepted a connection, and then sent the watchdog a copy. It could freeze between the two.

**Fix.** The watchdog accepts, keeps its copy, and hands the socket to the replica (`watchdog/accept_linux.go`). So there is no moment at which
only the replica has it. To take the descriptor from the frozen process instead would need the right to trace it, which containers and hardened units deny.

- After two missed heartbeats the watchdog leaves new connections in the backlog, so that they can still be forwarded.
- Missed heartbeats are counted by the clock, since new connections now wake the watchdog too.
- If the watchdog ends, or leaves a connection waiting for two periods of 250 ms, the replica accepts for itself as it used to. The old window then
  needs both processes to stall, one just after the other.

**Tests.** `TestAConnectionAcceptedAtTheInstantOfAFreezeIsReset`, `TestAStreamOfNewConnectionsDoesNotHideAFreeze`, `TestConnectionsAreAcceptedWithoutTheWatchdog`.

**Cost.** Each new Kafka connection passes through another process, and waits up to 0.5 s if that is stalled. Connections in the first 0.2 s of a
freeze are reset, where they were forwarded. A replica that is out of descriptors drops a new connection, where it left it waiting.
