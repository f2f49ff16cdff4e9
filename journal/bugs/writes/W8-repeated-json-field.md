# W8: a repeated JSON field dropped entries or a condition

2027-01-05

**How it showed.** A body with `entries` or `if` twice was answered "saved", with only a mixture of the two in the log.

**Cause.** encoding/json merges repeated fields, and matches their names in any case.

**Fix.** After decoding, `repeatedField` walks the body and refuses an object that has one name twice, compared as the decoder
compares them.

**Test.** `TestABodyThatCanBeReadInTwoWaysIsRefused` in internal/server/api/web.

**Cost.** One more pass over each JSON body.

**Review.** An independent review read the change and reran the first case, and found nothing.
