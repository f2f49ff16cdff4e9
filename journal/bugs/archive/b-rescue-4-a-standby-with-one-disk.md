# b-rescue-4: a standby with one disk was first refused during the disaster

2027-01-09. Fixed. Found by an independent test of the installation steps.

**How it showed.** A relay's config had `anchor_apart` and no `anchor_file`. So had that of `add-host --data-dir`. A relay is not checked, so a standby would first be refused by `found --seed`.

**Cause.** [The setting](../recovery/C9-an-anchor-on-the-datas-device.md) was copied to every host, though it describes one host's devices.

**Fix.** `init` and `add-host` write it only beside an `anchor_file`, which a relay never has. `add-host` takes `--one-device` too. It inherits the setting from any voter, so that one exception does not pass to later hosts.

To check a relay at its start would refuse every relay with one disk, though most never vote.

**Test.** `TestOnlyANewVoterWithAnAnchorFileMustKeepItApart`.

**Cost.** A standby that becomes a voter chooses its anchor's place, and gets only a note if that shares the data's device. The standby's steps say what to set.
