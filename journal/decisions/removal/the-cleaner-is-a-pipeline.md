# The cleaner is a pipeline

**Current.** A pass has 32 packs in flight, reads four archived segments ahead, and keeps its index blocks between steps. The leader paces it by the strain on commits.

2027-01-10.
