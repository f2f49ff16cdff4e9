package store

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"tideline/internal/core/wire"
)

// UsersNote is a leader's copy of the users, which reaches the archive long before the segment that changed them. It is a CRC, and
// then the fields. Each replica has one object, so a deposed leader's late upload never replaces a newer note.
type UsersNote struct {
	Users wire.Users
	// Signature is of Statement. It is within the note, since an object that is replaced cannot change together with another.
	Signature []byte
}

// maxUsersNoteBytes leaves a megabyte for the signature and its certificates.
const maxUsersNoteBytes = wire.MaxUsersBytes + 1<<20

// Fields lists the fields for a codec.
func (n *UsersNote) Fields(c *wire.Codec) {
	n.Users.Fields(c)
	c.Bytes(&n.Signature)
}

// Statement is what is signed for the note of this name.
func (n *UsersNote) Statement(name string) []byte {
	return Statement(name, wire.HashOf(wire.Marshal(nil, &n.Users)))
}

func usersNotePrefix(cluster wire.ClusterID) string { return anchorsPrefix(cluster) + "users." }

// IsUsersNote reports whether a name is that of one of a cluster's notes.
func IsUsersNote(name string, cluster wire.ClusterID) bool {
	node, isNote := strings.CutPrefix(name, usersNotePrefix(cluster))
	_, err := strconv.ParseUint(node, 10, 32)
	return isNote && err == nil
}

// PutUsersNote replaces a replica's note.
func PutUsersNote(devices Devices, id wire.ArchiveID, owner Owner, users wire.Users) (err error) {
	name, note := fmt.Sprint(usersNotePrefix(owner.Cluster), uint32(owner.Node)), UsersNote{Users: users}
	if err := CheckIdentity(devices.Archive, id); err != nil {
		return err
	}
	if devices.Signer != nil {
		if note.Signature, err = devices.Signer.Sign(note.Statement(name)); err != nil {
			return fmt.Errorf("could not sign %s: %w", name, err)
		}
	}
	return devices.Archive.Put(name, WithChecksum(&note))
}

// ReadUsersNote fails with ErrDamaged if the object is no note.
func ReadUsersNote(archive Archive, name string) (*UsersNote, error) {
	for range archiveTries {
		note := new(UsersNote)
		switch data, err := archive.Get(name, 0, maxUsersNoteBytes); {
		case err != nil && !errors.Is(err, ErrUnreadable):
			return nil, err
		case HasChecksum(data) && wire.Unmarshal(data[ChecksumBytes:], note) == nil:
			return note, nil
		}
	}
	return nil, fmt.Errorf("%w: %s", ErrDamaged, name)
}
