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
	// MaxEntryBytes is the most that every stream takes of one entry's key, value and headers together. A larger entry is for the
	// leader to judge, by its batch's size as it is sent and its topic's max.message.bytes.
	MaxEntryBytes = 1 << 20
	// MaxHeaders bounds the number of one entry's headers.
	MaxHeaders = 1024
	// MaxAppendBytes bounds the keys, values and headers of one append.
	MaxAppendBytes = 8 << 20
	// MaxEncodedAppendBytes bounds the same append with its framing, which matters when entries are tiny. It holds
	// both for the append as it is sent, and for what it costs a reader: its expanded size, and HeaderCost for each header.
	MaxEncodedAppendBytes = 10 << 20
	// HeaderCost is about the memory that a header takes once it is decoded, beyond its name and value.
	HeaderCost = 32
	// MaxMessageBytes bounds any message, and any frame that is read.
	MaxMessageBytes = 16 << 20
	// MaxWriteBytes bounds any write. It leaves room for the envelope in which one replica passes a write to another.
	MaxWriteBytes = MaxMessageBytes - 64<<10
	// MaxSmallWriteBytes bounds the writes that hold only a few names: all but appends and changes to groups.
	MaxSmallWriteBytes = 4 << 10
	// MaxFrameBytes bounds a frame that is sealed. It has room for the largest command, and leaves room in a message for
	// the envelope and for the smaller frames that may be sent with it.
	MaxFrameBytes = 12 << 20
	// MaxNameBytes bounds a stream's name and a client ID.
	MaxNameBytes = 255
	// MaxGroupNameBytes bounds a consumer group's name.
	MaxGroupNameBytes = 300
	// MaxStreamsPerRead bounds how many streams one read may name.
	MaxStreamsPerRead = 1024
	// MaxOpenReads bounds the reads that one connection has open.
	MaxOpenReads = 4096
	// MinKeep and MaxKeep bound how many of a client's latest results the log remembers.
	MinKeep, MaxKeep = 5, 1024
	// MaxMembers bounds the replicas of one cluster, learners included.
	MaxMembers = 16
	// MaxRelays is how many IDs there are for relays.
	MaxRelays = int(FirstGateway - FirstRelay)
	// MaxZoneBytes bounds the name of a zone.
	MaxZoneBytes = 64

	// MaxTimeAhead is how far into the future, in milliseconds, an entry's time can move a search of the whole log.
	MaxTimeAhead = 60 * 60 * 1000

	maxUserBytes = 64
	// maxOwnerBytes has room for any position in base 36.
	maxOwnerBytes = maxUserBytes + len(addedMark) + 13
)

// IssuedPrefix starts every client ID that the log hands out. Callers cannot invent such an ID.
const IssuedPrefix = "~"

// IsIssued tells a client ID that the log handed out from one that a caller named.
func IsIssued(client string) bool { return strings.HasPrefix(client, IssuedPrefix) }

// ownerMark is in no user's name, so the last one in an ID says whose it is.
const ownerMark = "@"

// addedMark is in no user's name either. See User.Owner.
const addedMark = ":"

// UserOfOwner undoes User.Owner.
func UserOfOwner(owner string) string {
	name, _, _ := strings.Cut(owner, addedMark)
	return name
}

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
func CheckName(name string) error { return checkName(name, MaxNameBytes) }

// CheckGroupName is CheckName for a consumer group.
func CheckGroupName(name string) error { return checkName(name, MaxGroupNameBytes) }

func checkName(name string, maxBytes int) error {
	switch {
	case name == "":
		return errors.New("a name cannot be empty")
	case len(name) > maxBytes:
		return fmt.Errorf("a name has at most %d bytes, and this one has %d", maxBytes, len(name))
	case isPrintableASCII(name):
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
		return fmt.Errorf("a name must be UTF-8 without control characters, unlike %q", name)
	}
	return nil
}

func isPrintableASCII(text string) bool {
	for i := range len(text) {
		if text[i] < ' ' || text[i] > '~' {
			return false
		}
	}
	return true
}

// CheckOwner says why User.Owner cannot have made this, if it cannot.
func CheckOwner(owner string) error {
	user, added, isMarked := strings.Cut(owner, addedMark)
	if isMarked && (len(owner) > maxOwnerBytes || !IsTopicName(added)) {
		user = owner
	}
	return CheckUserName(user)
}

// CheckUserName says what is wrong with a user's name, if anything. It has nothing in it that SASL, HTTP or WithOwner
// would take for punctuation.
func CheckUserName(user string) error {
	if len(user) > maxUserBytes || !IsTopicName(user) {
		return fmt.Errorf("a user's name has up to %d letters, digits, '.', '_' and '-', unlike %.64q", maxUserBytes, user)
	}
	return nil
}
