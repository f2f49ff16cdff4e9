# outside-12: what a provider's keys and subjects may be

**Current.** A key serves only its stated purpose, a user may have any subject, and `iat` is ignored.

2027-01-09. Found by an independent test of outside tools, on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| A key with `"alg": "RSA-OAEP"` or `"key_ops": ["encrypt"]` verified tokens. | Only `use` was looked at. | A key serves only its stated algorithm and operations. |
| A token with a `kid` failed against a key without one. | The IDs had to be equal. | A key without one is tried on any token. |

`TestAKeyServesOnlyItsStatedPurpose` has both. **Cost:** a provider that labels a key with one algorithm, and signs with another, is now refused.

**At first left open.** No user can be named `system:serviceaccount:a:b` or `abc@clients`. A colon ends the name in HTTP's basic login, and `@` parts a client ID from its owner in stored rows.
The cure is a subject for each user apart from its name, which is a new feature and was not built.

## 2027-01-10: subjects, and a provider whose clock is ahead

**Subjects.** A user now has an optional `Subject`, and a token is looked up by that, or by the name of a user who has none. Names keep their alphabet, so no stored row and no basic login changes.
To escape a subject into a name would have needed no new field, but an operator would have to work out the escapes, and long subjects would not fit.
The leader refuses a change after which a token would name two users. It must not refuse an import, so there the user with the subject keeps the tokens. A new subject ends logins, as a new password does.

The known bug's test asked `CheckUserName` to accept such names, which is not the cure. `TestAUserCanHaveAServiceAccountsSubject` logs in with one on real processes.

**`iat`.** An independent test ran a provider 90 s ahead, and every login failed with "issued in the future". go-jose's `Validate` checks that claim, though RFC 7519 makes it no condition of use.
It is now ignored. `nbf` keeps its minute of leeway, since it is a condition. `TestATokenFromAClockThatIsAheadLogsIn`.
