# W7: a part of a read looked like the whole over HTTP/1.0

2027-01-05

**How it showed.** A replica restarted during `/v1/read?text`, and `curl -f --http1.0` exited 0 with 10,000 of 60,000 lines. Some
proxies speak 1.0 to their upstreams.

**Cause.** The door reports a failure after the status by breaking the connection before the last chunk. HTTP/1.0 has no chunks,
and text has no closing bracket.

**Fix.** `text` is refused below HTTP/1.1. JSON is still served, since a part of it does not parse.

**Test.** `TestTextIsRefusedWhereAPartWouldLookLikeTheWhole` in internal/server/api/web.

**Cost.** A proxy that speaks 1.0 must be set to 1.1 before `text` works through it.

**Review.** An independent review read the change and reran the first case, and found nothing.
