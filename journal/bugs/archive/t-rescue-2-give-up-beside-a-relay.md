# t-rescue-2: `give-up` gave up what a relay had

2027-01-09. Found by an independent test of the rescue tools.

**How it showed.** The archive lost an object that only a standby still kept. `give-up` said that it could not be found, while that relay was listed and served it.

**Cause.** The search for losses asks only members, and the command's warnings passed over relays too.

**Fix.** The command is refused while a relay that answers has that part, and points to `mend`. It names a relay that does not answer. To leave such parts out of `Losses` was not chosen, since `status` would then hide damage that nothing mends by itself.

**Test.** `TestWhatARelayHasIsNotGivenUp`.

**Cost.** If the relay's copy is of no use, it must be stopped first. **Limit.** A relay that has a gap of its own, or is not listed, is not noticed.
