package access

import (
	"crypto/hmac"
	"hash"

	"tideline/internal/core/wire"
)

// NewVerifier makes what is stored of RFC 5802's SaltedPassword.
func NewVerifier(newHash func() hash.Hash, saltedPassword []byte, salt string, iterations uint32) wire.Verifier {
	sign := func(text string) []byte {
		signer := hmac.New(newHash, saltedPassword)
		signer.Write([]byte(text))
		return signer.Sum(nil)
	}
	stored := newHash()
	stored.Write(sign("Client Key"))
	return wire.Verifier{Iterations: iterations, Salt: salt, StoredKey: string(stored.Sum(nil)), ServerKey: string(sign("Server Key"))}
}
