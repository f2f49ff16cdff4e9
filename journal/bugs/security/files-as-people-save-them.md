# A byte order mark became part of a password

**Current.** Every file that a person saves goes through `input.ReadFile`, and all TOML through `input.DecodeTOML`.

2027-01-10. Found by an independent test with files as Windows' tools save them.

**How it showed.** `user add --new-password-file` succeeded, and the password that the file showed did not log in. A config was refused for a character "ï" that no editor showed.

**Cause.** Only appends went through `input.Text`. Each other reader took its bytes as they were, and four had their own wrapping of TOML's errors.

**Fix.** One reader serves configs, users, passwords, tokens, certificates, keys, contexts, workloads, profiles and plans. It does not guess: UTF-16 without a mark is refused by name, and so is a line that ends in CR alone.
The decoder names only the first byte of a character, so the message is made from the text at its position. It tells of a wrong type only in words, which a pattern takes apart. If those words change, its own message shows again, and `TestAMistakeInTOMLIsNamed` fails.

**Cost.** A password that was set with a mark, and always read from that same file, no longer logs in.

**Tests.** `TestAFileIsReadAlikeHoweverItWasSaved`, and `TestANodeStartsFromFilesThatPowerShellSaved` on real processes.

## SIGHUP

Another test sent it, as operators do to reload, and the leader died without a handover. Certificates are already taken in unasked, and most settings cannot change in a running replica, so there is nothing to reload.
To take it for an orderly stop would let a log rotation stop every node at once. It is logged and ignored. `TestANodeOutlastsASignalToReload`.
