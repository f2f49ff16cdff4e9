# H71: one unreadable state of an unrelated cluster blocked both rescues

**How it showed.** Two clusters shared an archive, and a state of one could not be read. `restore` and `force-restart` of the other exited with that error, whatever flags they were given.
Found by an independent test of the fixes. No release had it.

**Cause.** [L64's](L64-a-restore-from-an-ancestors-id.md) check reads a state in every other folder, and took a failed read for a failure of the rescue.

**Fix.** It reports `DAMAGE` that names the cluster and the error, and goes on to the next folder. A failed read of the rescued log is still an error.

**Test.** `TestAnUnreadableStateOfAnotherClusterIsOnlyDamage`.

**Cost.** Such a rescue takes `--despite-damage`, which it did not at e42393b, since the folder might be a successor's.
