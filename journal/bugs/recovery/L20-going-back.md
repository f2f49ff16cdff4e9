# L20: going back to a6f969f after an upgrade destroyed the log

2027-01-05

**How it showed.** An independent review upgraded five replicas from a6f969f, and then started a6f969f on them again. Each said that its
directory held no log, and wrote an empty manifest over the real one. After that the new program found five empty disks too.

**Cause.** The manifest had gained fields, but still said version 2. The old program could not parse it, and took that for damage to all four copies.

**Fix.** The data directory is version 3, which a6f969f refuses before it writes. Version 2 is still read. And a manifest whose checksum is right
but whose fields do not parse is now refused, so that the same slip cannot cost a directory again.

**Test.** `TestAManifestOfVersion2IsReadAndWrittenAsALaterVersion` and `TestAWholeManifestWithUnknownFieldsIsRefusedAndNotTakenForNone` in
internal/core/storage/store. Both failed before. The case was run again with a real a6f969f: it exits, and no byte of the directories changes.

**Cost.** A new version of the format. There is [no way back](../../../docs/formats.md) from an upgrade.

**Again, in protocol 7.** `Result` gained fields, so a client of 373dcb2 reported "malformed bytes" and not the refusal of its version. Those fields are now left out when the ID is 0
(`TestVersionSixCanReadWhyItIsRefused`). That costs nothing.
