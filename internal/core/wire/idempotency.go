package wire

import (
	"crypto/sha256"
	"fmt"
	"strings"
)

// idempotencyPrefix starts a client ID that stands for one idempotency key. It is charged and expires as an issued ID
// does. But its first append opens it, which saves a commit, and so it is new again once it has expired.
const idempotencyPrefix = IssuedPrefix + "key:"

// IdempotencyID is the client ID under which a user's append with this key is number 1. Its size does not depend on the key's.
func IdempotencyID(key, user string) string {
	sum := sha256.Sum256([]byte(key))
	return WithOwner(fmt.Sprintf("%s%x", idempotencyPrefix, sum[:16]), user)
}

// IsIdempotencyID reports whether a client ID is one from IdempotencyID.
func IsIdempotencyID(client string) bool { return strings.HasPrefix(client, idempotencyPrefix) }
