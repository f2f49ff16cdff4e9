# A trial from the manual

2027-01-08. Can someone who has not seen the project run it from the README and docs/ alone? An independent review tried, before it read any code.

It built the Debian package, unpacked it elsewhere with `dpkg-deb -x`, and ran five secure replicas on loopback, with their data on tmpfs and no archive. There was no systemd or Docker, so `apt install` and the unit were not tried.

| step | first try | mended by |
| --- | --- | --- |
| `make dist TARGETS=linux/amd64` | Worked, in 31 s. | |
| `init`, `found`, `serve`, `context` | Worked. Only `init --help` said how to put five on one machine. | A line in install.md. |
| Add a user, and log in by command, curl and kcat | Worked. | |
| Find a lagging group and cursor, and the entry that the group is at | Worked. | |
| `add-host` | **Failed.** It ignored the `--data-dir` that `init` was given, and wrote `/var/lib/tideline`. On a real host that may be the wrong disk. | It uses the newest replica's directories. |
| `member replace --addr A,B`, as the runbook had it | **Failed:** "this replica takes only TLS". The install page had saved a context, and `--addr` switches that off. | The runbook and `add-host` leave out `--addr`, and the error names the rule. The rule stays, since it keeps a password from going to another cluster. |
| `restart` under load | Worked. What the command must do without systemd was a guess. | A sentence in install.md. |

One writer and one following reader ran through the loss of a replica, its replacement and the restart, at about 3,000 appends a second. All 25,400 lines came back, in order, from that reader and from each of the five replicas, and `verify` agreed.
The same review then built the package again and repeated every step. None failed, and all 19,600 lines came back.

## A sole voter

Growing from one voter to three worked. Replacing a sole voter worked once, and **stalled the second time**: `add-host` lists the removed replica too, and [an empty disk believes no lone stranger](../bugs/security/S5-removed-key.md#an-empty-disk-believes-no-stranger).
`member replace` said only "catching up: at entry 0 of 1". The new replica's log gave the cause after 4 s, and the runbook did not have it.

`add-host` works offline, and cannot know who was removed. So the stall remains, but the command now says what to correct, and so does the runbook. With that correction the replacement ended in a second.
`add-host --members ID` now writes the right list to begin with. To delete the old configs would not do, since they keep an ID from being used twice.

## Reading the code

architecture.md named the right files for deciding and writing an append. It named none for the socket, the peers, the commit or the way out to a reader, and its picture had the old layout.

The README sent those who need limits on a tenant's throughput elsewhere, though users have them. It also said that restarts with no reboot never wait, which holds only once a majority is back.

A rename by tool had turned a verb into a noun ("log summaries the committed part"), given three unrelated types the name `termStart`, and made a field's name in a string into two words. Nothing failed, so only reading found them.
