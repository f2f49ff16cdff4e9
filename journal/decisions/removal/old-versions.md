# An erasure destroys a bucket's old versions

**Current.** An erasure's last purge lists the bucket's versions, deletes those of every segment and state before its cut, and does not end while one is left.

2027-01-10. Found by an independent review, by reading. The manual advises versioning against edits. In such a bucket a deletion only adds a marker, so `erase` reported success and every byte stayed.

| option | verdict |
| --- | --- |
| Have every deletion take all versions | Retention would then destroy the operator's defence against mistakes. It would also miss what earlier releases had only marked. |
| Withhold "erased" from any versioned bucket | True, but the user would have to find the objects by hand. |
| Ask the bucket whether it has versioning | That takes one more permission of everyone. |
| **List versions in the erasure's last purge** | Chosen. The others were not built. |

The purge decides the names, by the rule that it already had. The bucket only lists and deletes (`archive/versions.go`).

**A listing that is denied** must not stop the erasures of those who never had versions, and whose policy grants only what the manual asked for. So the bucket watches each response for a version's ID or a marker.
A denial counts as "no versions" only while it has seen neither. The leader writes its anchor there every two seconds, so it soon sees one. A store that answers "not implemented" is taken to have none.

**A deletion that is acknowledged** is not believed until a second listing is empty.

**Cost.** One more listing for each erasure, and for each later purge by the replica that ended it, in case an upload was late. With versioning, each object takes two listings, and a deletion for each version and marker.

**Left.** If versioning was suspended and the listing is denied, it depends on the store still sending those headers. Amazon documents that it does. That was not tried.

**Tests.** `versions_test.go` has a mock with versions, denials, a proxy's page and a store that only pretends to delete. `TestSeaweedKeepsNoErasedByteInAnOldVersion` uses a real server.
The simulator's archive now keeps versions, and each erasure's end has them searched.

## A store that ignores the question

An independent test's mock answers `?versions` with a plain listing, and no erasure ended there. That root element was allowed for, but had never been tried: minio-go fails at its `Contents`.
A plain listing with no version in it now counts as "not implemented".
