# A follower by HTTP missed entries after a restart

**Current.** Every place that `/v1/follow` sends is an event of type `place` with data, since a common library drops an ID that comes without.

2027-01-10. **Found by** an independent test with npm's `eventsource` 4. It followed a quiet stream `from_end`, its node was restarted in order, and it never got the three entries that were appended meanwhile.

**Cause.** The starting place was an event with an ID and no data. The HTML standard keeps such an ID. That library does not, so it came back with no `Last-Event-ID`, and `from_end` then meant the new end.
A quiet prefix's progress was lost in the same way. Our own tests' parsers followed the standard, which is why none saw it.

| option (the others by reasoning) | why or why not |
| --- | --- |
| Call it the library's fault | Its users would still lose entries, with no sign. |
| An empty `data:` line | Libraries disagree on that too, and without a type it reaches `onmessage`. |
| Redirect `from_end` to a URL with the index | Only clients that keep the redirected URL gain, and progress is still lost. |
| **A type of its own, and `{}` for data** | Every library keeps the ID, and none shows it to a listener for entries. |

**Cost.** A hand-written parser that takes every `data:` line for an entry must now look at the type, as it already had to for `removed` and `problem`.

**Tests.** The parsers in test/ and test/promises now drop events without data, as that library does. `TestAFollowerFromTheEndThatHasHadNoEntryResumesWhereItBegan`.
