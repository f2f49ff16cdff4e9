# Whatever a request says is honoured or refused

2027-01-08. For HTTP, the native protocol, the Go client and the command line.

## The problem

An independent review sent 1,000 gzipped lines. They were cut at each byte 0x0a, still compressed, and answered "saved". `If-Match` and `Idempotency-Key` were ignored.
The door was strict about parameters and JSON fields, and had never looked at headers. So everything that a request can say was gone through. **Bold** marks what changed.

## Headers

| header | verdict |
| --- | --- |
| `Content-Encoding` | **gzip, deflate, zstd, lz4 and snappy are decoded, two layers at most. Others get 415. A body that is cut short, or has bytes after its end, gets 400.** |
| `Content-Type` | **NDJSON implies lines. A charset converts lines and JSON, and a raw value stays exact. Multipart and unknown charsets get 415.** Any other type only describes the bytes: `curl -d` calls everything a form. |
| `Content-Digest`, `Repr-Digest`, `Digest`, `Content-MD5` | **Checked, as trailers too. A field with only unknown algorithms is refused, and so is any other trailer.** |
| `Idempotency-Key` | **[Honoured](idempotency-keys.md) on appends, and refused on `POST /v1/clients`.** GET and DELETE are idempotent anyway. |
| `If-Match`, `If-Unmodified-Since`, `If` | **412.** |
| `If-None-Match`, `If-Modified-Since`, `If-Range` | **412 on a write.** A read gets a whole, fresh answer. |
| `Range`, `Content-Range`, `Content-Transfer-Encoding`, `X-HTTP-Method-Override`, `X-Idempotency-Key` | **Refused, with what to use instead.** |
| `Accept` | **Chooses JSON, NDJSON or text for a read, or gets 406 before anything is saved.** `text` in the URL outranks it. |
| `Accept-Encoding` | Answers are not compressed. **406 if that is forbidden.** |
| `Last-Event-ID` | Honoured by `/v1/follow`, **and refused elsewhere.** |
| `Tideline-Cluster` | Honoured. **Two different values are refused, and so is any other `Tideline-` header.** |
| `Expect`, `Transfer-Encoding`, `Content-Length`, `Connection` | Package http honours them, or answers 417, 501 or 400 itself. Those answers have no `outcome`, so a careful client takes them for unknown. |
| `Authorization`, `Host`, `Origin`, `Sec-Fetch-Site` | Honoured. Without security everyone has every right, so a login changes nothing. |
| `traceparent`, `User-Agent`, `Via`, `Forwarded`, `Cookie`, `Prefer`, `Want-*`, `Upgrade`, `Cache-Control` and all others | Passed over. They describe the path, or are preferences that HTTP lets a server decline. |

## The rest

| where | what | verdict |
| --- | --- | --- |
| HTTP | `stream`, `from*`, `until`, `limit`, `text`, `linearizable`, `key`, `lines`, `if_next_offset`, `timeout` | Honoured. Unknown, repeated and conflicting ones are refused, **at `/v1/status` too.** |
| | `client=`, `sequence=0`; `remember` alone or over 1,024 | **Refused.** They were dropped or lowered. |
| | `stream=orders.*` | **Refused, unless a stream has that name.** |
| | a body on any request but an append | **Refused, unless it is `{}`.** |
| | JSON's `entries`, `if`, `client`, `sequence`, `time`, `headers`, `*_base64` | Honoured. Unknown and repeated fields are refused. **Errors speak of JSON, and not of Go's types.** |
| | a `key` or `value` that is not a string | **Saved as its text, without white space.** |
| native | an append's fields | Honoured. `Owner`, `Digest` and the facts about keys are set by the server. **`Keep` over 1,024 is refused.** Under 5 it is met by keeping 5. |
| | a read's fields, `EndRequest`, `HandoverRequest`, `MemberRequest`, `GiveUpRequest` | Honoured, or refused in senseless combinations. `From` has no meaning with two of the origins, nor a `TopicRequest`'s fields with other actions. |
| | `ClientRequest.Client` with `OpenID`; a `CatalogRequest` that lists streams and names topics, or lists groups and names one | **Refused.** `ListTopics` takes the place of `Topics`, whose answers it includes. |
| Go | `Config.Remember` out of range | **Refused.** It was lowered. |
| | a node's ID that is negative or over 32 bits, in `Query`, `Handover` or a change of members | **Refused.** It wrapped round to another node's. |
| | `AtTime` of a time yet to come | **[Honoured](../../bugs/reads/W55-a-read-by-time-began-too-soon.md).** |
| | the rest of `Config`, `Batch`, `Record` and `Query` | Honoured. `AddMember` always adds a learner, as it says. |
| commands | a flag of one value, given two | **Refused.** The last one won. |
| | `sim --workload` with `--workers`, `--stop-after`, `--shrink` or `--keep`; `sim --plan` with `--json` or `--trace` | **Refused.** |
| | `bench --addr` with `--keep`; `--ca`, `--user` or `--password-file` without `--addr` | **Refused.** |
| | `found --trust-unchecked` without `--seed` | **Refused.** |
| | the other flags | Honoured, or refused in combination already. |

## Choices

- **Refuse every unknown header?** Each proxy adds its own, so nothing would get through. The list is of standard headers that change a request's meaning.
- **Honour `If-Match`, with the next offset as the ETag?** A cache would take it for a validator of a read, which it is not, and `if_next_offset` exists.
- **Save `traceparent` with the entry?** A retry has a new span, so its contents would differ and it would get `sequence_conflict`. The digest must leave that header out first. Not done.
- **Bombs.** Decoding goes through the loop that reads the socket, which charges the user as the buffer grows and stops at 16 MiB. It always takes one of the user's workers.
  zstd, lz4 and snappy allocate on the word of a header, so they are charged for that in advance.
- **A client that shuts its sending side** looks to package http like one that has gone. Its request now has 10 s to begin answering, and an answer goes on until a write fails.
  The cost is that an append whose client really has gone keeps its place for up to 10 s.

## Wrong guesses

- `unicode.BOMOverride` alone would do for both HTTP and the command line. It waits for three bytes, so a first line of `1` from a pipe would not be sent.
- Every decoder would refuse a body that is cut short. A test of each prefix found that zstd and lz4 take an empty one for an empty value.

## Other forms of the same file

Three samples (text, NDJSON and a JSON request) were rewritten by a script in 55 ways, and sent through HTTP. The first two also went through the command line. CRLF and byte order marks gave the
clean file's entries, and broken JSON was refused with its cause. What differs on purpose: a value keeps its own spaces, numbers and order of fields, and a blank line of
plain text is an entry. A lone CR ends no line, since logs have it inside lines. As NDJSON such a file is refused.

## Tests that changed

- `TestAppendAndRead` appended a line that ended in CRLF, and expected the CR back. It now sends two CRs, and expects the same entry.
- The tests of security sent the user's name as the body of every request. Now only appends have it.
- `FuzzRequest` had `Last-Event-ID` in every seed, which would now be refused at once. Each request has four seeds.
