package store

import (
	"fmt"

	"tideline/internal/core/wire"
)

// SignatureSuffix ends the name of every signature in the archive.
const SignatureSuffix = ".signature"

// Signer signs with a replica's key, which those who can write to the archive do not have. A restore then needs no disk
// to tell the cluster's objects from a forger's.
type Signer interface {
	// SignerName tells this replica from all others that may share the archive. It is a part of an object's name.
	SignerName() string
	Sign(statement []byte) (signature []byte, err error)
}

// Statement is what is signed for a segment or a state, given the hash that the log would record for it.
// The same key signs TLS handshakes, whose first 32 bytes a client can choose. So the fixed beginning is longer than 64.
func Statement(name string, hash wire.Hash) []byte {
	return fmt.Appendf(nil, "Tideline archive signature, version 1. This replica uploaded the object %s, with the hash %x.\n", name, hash[:])
}

// SignaturePrefix begins the names of the signatures of one version of an object. A state may be replaced by a later one,
// whose signature goes up first, and must not undo that of the state that is still there.
func SignaturePrefix(name string, hash wire.Hash) string {
	return fmt.Sprintf("%s.%x.", name, hash[:4])
}

// signaturesOf has none without a signer. Each replica's have names of their own, so that two uploads never undo each other.
func signaturesOf(devices Devices, name string, hash wire.Hash) ([]object, error) {
	// A rehearsal may write nothing in the live cluster's folder. It waits for that cluster's own object.
	if devices.Signer == nil || !mayWrite(devices.Archive, name) {
		return nil, nil
	}
	signature, err := devices.Signer.Sign(Statement(name, hash))
	if err != nil {
		return nil, fmt.Errorf("could not sign %s: %w", name, err)
	}
	return []object{{SignaturePrefix(name, hash) + devices.Signer.SignerName() + SignatureSuffix, Parts{signature}}}, nil
}
