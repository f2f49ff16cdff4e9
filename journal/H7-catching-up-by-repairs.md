# H7: a follower catches up one repair at a time

2027-01-05. **Open.**

**How it showed.** `tideline sim --rescues --seed 7027011`, at `1db53ef`, missed promise 5. The majority needed a follower that was some 200 frames behind.

**Cause.** The leader still had those frames in compact form, and sent them so. The follower lacked their bundles, and waited about 30 ms for them before it asked for each repair.
The seed's window is two frames, so the wait was most of every round. A production window holds many more, which share one wait.

**No fix was tried.** A sender that has been asked for several repairs in a row should send whole frames until that follower is level.

**Test.** `TestAFollowerThatLacksTheBundlesCatchesUpInTime`, which is expected to fail.
