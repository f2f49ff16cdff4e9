# A right is exact unless it says otherwise

**Current.** `orders` gives that one name, and `orders.` or `orders*` a family, while stored rights and older files keep their meaning.

2027-01-10. An independent review of the defaults noted that a right to `orders` also opened `orders-payroll`. The manual said so, but the shortest form should be the one that gives least.

| option | verdict |
| --- | --- |
| Change what a stored `orders` means | Running services would lose rights at the upgrade. |
| Rewrite the stored rights at the upgrade | Old frames must replay as they did, so both forms would live on in the core. |
| **Keep the stored form, and translate where people write and read** | The Go client and the file of users call `access.ParsePrefixes`. Nothing in the log changes. |

Rights are shown in the new form too. Otherwise a program that read a user and wrote it back would narrow every old prefix.

**The file of users** was the hard part. It is imported again when its generation is raised, and by a cluster whose log has no users yet, so a new reading would narrow an old file in silence.
To refuse a bare name there would keep a node from starting after its upgrade. To leave the file in the stored form would keep the trap for whoever edits a new one.
So each user that the commands write has `exact_names = true`, and one without it is read as before.

**Cost.** A script that gives `orders` and means the family now gives less. Its user is denied, with the stream's name, and nothing is exposed.

**Tests.** `TestARightIsExactUnlessItIsWrittenAsAFamily`, `TestAStoredRightIsWrittenSoThatItKeepsItsMeaning` and `TestAnOlderFileOfUsersKeepsItsMeaning`.
