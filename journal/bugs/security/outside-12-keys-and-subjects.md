# outside-12: what a provider's keys and subjects may be

2027-01-09. Found by an independent test of outside tools, on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| A key with `"alg": "RSA-OAEP"` or `"key_ops": ["encrypt"]` verified tokens. | Only `use` was looked at. | A key serves only its stated algorithm and operations. |
| A token with a `kid` failed against a key without one. | The IDs had to be equal. | A key without one is tried on any token. |

`TestAKeyServesOnlyItsStatedPurpose` has both. **Cost:** a provider that labels a key with one algorithm, and signs with another, is now refused.

**Open.** No user can be named `system:serviceaccount:a:b` or `abc@clients`. A colon ends the name in HTTP's basic login, and `@` parts a client ID from its owner in stored rows.
The cure is a subject for each user apart from its name, which is a new feature and was not built. `TestAUserCanHaveAServiceAccountsName` shows it.
