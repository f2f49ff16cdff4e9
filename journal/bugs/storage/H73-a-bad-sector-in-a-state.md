# H73: a bad sector in an archived state ended a restore

2027-01-06. Fixed. `e42393b` has it.

**How it showed.** An independent test of [L66's fix](../archive/L66-a-restored-clusters-only-state.md) found it on real processes. Reads of a state gave EIO, and `restore --despite-damage` failed, in 2 runs of 2, although that state's second copy was whole.

**Cause.** The rescue took EIO in a state for an archive that is down. In a segment it has counted as damage since [L14](../archive/L14-archive-damage.md).

**Fix** (`readStateFrom` in `rescue/archive.go`). It is damage here too, so the copy or another state is used.

**Test.** `TestAStateThatCannotBeReadIsTakenFromItsCopy` fails without the fix. Another independent test found that it caused [L71](../archive/L71-an-unreadable-successor-was-left-out.md).

**Cost.** None.
