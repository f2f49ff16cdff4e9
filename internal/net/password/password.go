// Package password hashes passwords, for clients and nodes alike.
package password

import (
	"cmp"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"hash"
	"strings"
	"unicode"

	"tideline/internal/core/access"
	"tideline/internal/core/wire"
)

const maxBytes = 1024

// Set gives a user a password, under fresh salts. It is taken as it is, without SASLprep, as Kafka's clients do.
func Set(user *wire.User, password string) error {
	if password == "" || len(password) > maxBytes || strings.ContainsFunc(password, unicode.IsControl) {
		return fmt.Errorf("a password is one line of 1 to %d bytes", maxBytes)
	}
	return cmp.Or(derive(&user.Scram256, sha256.New, password), derive(&user.Scram512, sha512.New, password))
}

// derive uses the fewest iterations, since every SCRAM client pays them for every connection. They are not what protects a
// stolen hash: that is the password's randomness.
func derive(into *wire.Verifier, newHash func() hash.Hash, password string) error {
	salt := rand.Text()
	salted, err := pbkdf2.Key(newHash, password, []byte(salt), access.MinIterations, newHash().Size())
	*into = access.NewVerifier(newHash, salted, salt, access.MinIterations)
	return err
}
