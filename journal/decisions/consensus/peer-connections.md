# A connection to a peer is given up after a second of silence

2027-01-04

**Problem.** Appends must resume within 5 seconds of a partition healing. TCP doubles its pause after each lost packet,
up to two minutes, so a connection that survives a long partition can stay silent long after it. Dials do the same.

**Options.**

- *Heartbeats and read deadlines on each lane.* Portable, but it is a second failure detector beside Raft's, and on the
  data lane a heartbeat waits behind frames.
- *Write deadlines.* A write succeeds until the kernel's buffer is full, which on the control lane takes hours.
- *`TCP_USER_TIMEOUT` of one second, and dials limited to one second.* Chosen. The kernel already knows which bytes are
  unacknowledged. It also ends a connection to a frozen peer whose window has closed, which is harmless, since any lane
  may lose envelopes.

**Measured.** `TestBlackHoledConnectionIsReplaced` drops every packet of one connection with a socket filter, which needs
no root. A new connection arrived after 1.21 to 1.24 s in three runs.

**A wrong guess.** A refused dial is how followers learn at once that the leader's process has died, and at first only
the first refusal was reported. But control events are stepped before data, so the dead leader's last frames can come
after that report and restart the election timer. Now every refusal is reported.

**What the `isolate` fault is not.** It holds all bytes and closes in both directions, but the kernel still completes
handshakes and acknowledges packets. So it tests the protocol's timeouts, and only the test above tests TCP's.
