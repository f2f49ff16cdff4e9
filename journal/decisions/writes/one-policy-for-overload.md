# One policy for overload

**Current.** Package `strain` orders liveness, commits, live readers and the background by one measure.
