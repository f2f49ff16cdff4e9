package wire

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// The limits that every door enforces.
const (
	// MaxEntryBytes bounds one entry's key, value and headers together.
	MaxEntryBytes = 1 << 20
	// MaxAppendBytes bounds the keys, values and headers of one append.
	MaxAppendBytes = 8 << 20
	// MaxEncodedAppendBytes bounds the same append with its framing, which matters when entries are tiny.
	MaxEncodedAppendBytes = 10 << 20
	// MaxMessageBytes bounds any message, and so any frame.
	MaxMessageBytes = 16 << 20
	// MaxNameBytes bounds a stream's name and a client ID.
	MaxNameBytes = 255
	// MaxStreamsPerRead bounds how many streams one read may name.
	MaxStreamsPerRead = 1024
	// MaxOpenReads bounds the reads that one connection has open.
	MaxOpenReads = 4096
	// MinKeep and MaxKeep bound how many of a client's latest results the log remembers.
	MinKeep, MaxKeep = 5, 1024
	// MaxMembers bounds the replicas of one cluster, learners included.
	MaxMembers = 16
	// MaxRelays bounds the relays that a cluster serves at once.
	MaxRelays = 256

	maxOwnerBytes = 64
)

// IssuedPrefix starts every client ID that the log hands out. Callers cannot invent such an ID.
const IssuedPrefix = "~"

// IsIssued tells a client ID that the log handed out from one that a caller named.
func IsIssued(client string) bool { return strings.HasPrefix(client, IssuedPrefix) }

// ownerMark is in no user's name, so the last one in an ID says whose it is.
const ownerMark = "@"

// WithOwner is the name by which the log knows a user's ID. Without security there is no owner.
func WithOwner(id, owner string) string {
	if owner == "" {
		return id
	}
	return id + ownerMark + owner
}

// SplitOwner undoes WithOwner.
func SplitOwner(owned string) (id, owner string) {
	if at := strings.LastIndex(owned, ownerMark); at >= 0 {
		return owned[:at], owned[at+len(ownerMark):]
	}
	return owned, ""
}

// CheckName says what is wrong with a stream's name or a client ID, if anything.
func CheckName(name string) error {
	switch {
	case name == "":
		return errors.New("a name cannot be empty")
	case len(name) > MaxNameBytes:
		return fmt.Errorf("a name has at most %d bytes, and this one has %d", MaxNameBytes, len(name))
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
		return fmt.Errorf("a name must be UTF-8 without control characters, unlike %q", name)
	}
	return nil
}

// CheckOwner says what is wrong with a user's name, if anything. It has nothing in it that SASL, HTTP or WithOwner
// would take for punctuation.
func CheckOwner(user string) error {
	if len(user) > maxOwnerBytes || !IsTopicName(user) {
		return fmt.Errorf("a user's name has up to %d letters, digits, '.', '_' and '-', unlike %.64q", maxOwnerBytes, user)
	}
	return nil
}
