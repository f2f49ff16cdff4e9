# C9: an anchor on the data's device is rolled back with it

**Current.** A replica beyond loopback is refused if its anchor shares its data's device, unless it says `one_device`, and the plain `resume` then does not count it.

2027-01-09. Found by reading the documents for advice that hides an unsafe default.

**How it showed.** `init` puts both under /var/lib. Unless the operator mounts a disk for the data, one snapshot holds both, and a `resume` after its return can lose entries.

**Cause,** from reading. The anchor shows a rollback only by being newer than the data. A shared device gets only a note in `status`.

**Fix.** With its default places `init` writes `anchor_apart`, under which `found` and `serve` refuse a shared device. That also stops a replica whose data disk is not mounted. `--one-device` leaves it out.

To refuse in every config would stop running clusters at their upgrade, and every trial. To have `resume` ask for a second word would only add a rule to remember, in an outage.

**Test.** `TestByDefaultAnAnchorMayNotShareItsDatasDevice`.

**Cost.** A host with one disk, and the Compose trial, need the flag.

**Still open.** Earlier configs, those with other places, and [a standby's](../archive/b-rescue-4-a-standby-with-one-disk.md) get only the note. Two file systems on one disk pass for two devices.

`TestAResumeLosesNothingThoughTheAnchorSharesItsDatasDevice` shows what is still open, and is expected to fail.

## Every config

2027-01-10. The first fix protected only the configs that `init` wrote for its default places. The unsafe case was still what a hand-written config got.

**Fix.** `found`, `serve` and the rescues refuse a shared device unless the config has `one_device = true`. A replica that has it refuses the word "no machine was restored", which the operator may give truthfully
after putting back one volume. It takes the wider word `--no-device-was-restored`. The client sees from the statuses that this is needed, and refuses before it tells any replica, so a refusal still changes nothing.

| option | why not, or why |
| --- | --- |
| Refuse in every config, trials too | `dev`, every test and every script that writes a config would need the line, and people would learn to paste it. All of a loopback cluster is on one machine anyway. |
| Refuse nothing, and guard only `resume` | It needs no step at the upgrade. But `strict_recovery = false` promises to notice a rolled-back disk, and a data disk that failed to mount would pass too. |
| Never let such a replica count in a `resume` | Hosts with one disk could then end a wait only with an empty replica, though their operator may know that nothing was restored. |
| Ask for a second word | Chosen, though it was rejected above as one more rule to remember. The refusal names the flag and the replicas, so there is nothing to remember. |

**Tests.** `TestAnyConfigBeyondLoopbackMustSayThatItHasOneDevice` is new. The marked test is unmarked. Its replicas are now told that they have one device, as the host tells them.

**Cost.** One line at the upgrade for hosts with one disk. A standby with one disk must have the line before `found --seed`, whose refusal names it. `init --one-device` and `add-host --one-device` write it for relays too.

**What is left.** Two file systems on one disk still pass for two devices. A real cluster that listens only on loopback, behind tunnels, passes for a trial unless it has `anchor_apart`.
