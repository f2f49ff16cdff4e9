# W37: a survivor was tied to the archive by its own upload

2027-01-05

**How it showed.** In a review of [L28](L28-two-sides-joined.md). The archive had one side of a fork, with a hole. The survivor, of the other side, had lost its frames before and after that segment.
`force-restart` filled the hole from it. The archive's log then had the survivor's own frames, so the two passed for one log, and nothing was reported.

**Cause.** Uploads were held back for an untied frame, but not for an untied archive or checkpoint.

**Fix** (`lastUntied`). While any part is untied, a segment goes up only if a hash confirms it, or on the operator's word.

**Test.** `TestASurvivorIsNotTiedToTheArchiveByItsOwnUpload` fails without it.

**Cost.** A sound survivor with such damage needs `--trust-unchecked`.
