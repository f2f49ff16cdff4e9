# L13: a replaced run's sighting was ignored

2027-01-05

**How it showed.** `--rescues` seed 5010551. A machine was rolled back whole, and the only peer that had seen it further forgot that in a power cut. A late pulse of that peer's former run still
had the sighting, and the replica ignored it. Nothing was lost: by then it was taking a log that had those frames.

**Cause and fix.** Every envelope of a replaced run is turned away. Its sighting of the receiver's own disk is now taken first. That can only make a disk lost, and
never an intact one, since a sighting is of what was synced.

**Test.** The scenario `sighting-by-a-replaced-run`, under its own seed. **Cost.** None.
