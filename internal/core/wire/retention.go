package wire

import "fmt"

// The commands and bodies in this file let the cluster, and never one replica, decide that a copy of old entries may go.

// ArchiveID names a marker in the cluster's archive. A directory or a bucket that lacks the marker is some other place,
// whatever a config calls it. Zero means "none yet".
type ArchiveID uint64

func (id ArchiveID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// AdoptArchive records the marker that a majority of the voters have found in their archives.
type AdoptArchive struct{ ID ArchiveID }

// Consent is what one replica's settings allow to be deleted. As a command it replaces that replica's earlier consent.
// As a body it asks the leader to record that.
type Consent struct {
	Node NodeID
	// Beyond is how many bytes of the newest log must be kept, or 0 if all must be.
	Beyond uint64
}

// ArchiveTerms is what one replica's settings let the archive give up: what is both beyond so many bytes of the newest log and
// older than so many milliseconds. With neither, it keeps everything. It is a command and a body, as Consent is.
type ArchiveTerms struct {
	Node          NodeID
	Bytes, Millis uint64
}

// Expires reports whether the terms give up anything.
func (t ArchiveTerms) Expires() bool { return t.Bytes > 0 || t.Millis > 0 }

// ArchiveSeen tells the leader of a log that has adopted no archive yet which marker the sender finds in its own.
type ArchiveSeen struct{ ID ArchiveID }

// ArchiveChecked tells the other replicas that the sender has just read a whole segment back from the cluster's archive.
type ArchiveChecked struct{ Segment Segment }

const tagAdoptArchive, tagConsentCommand = 33, 34

const tagArchiveSeen, tagArchiveChecked, tagConsentBody = 40, 41, 42

func (*AdoptArchive) commandTag() uint8 { return tagAdoptArchive }
func (*Consent) commandTag() uint8      { return tagConsentCommand }

func (*ArchiveSeen) bodyTag() uint8    { return tagArchiveSeen }
func (*ArchiveChecked) bodyTag() uint8 { return tagArchiveChecked }
func (*Consent) bodyTag() uint8        { return tagConsentBody }

func (a *AdoptArchive) Fields(c *Codec)   { Uint(c, &a.ID) }
func (a *ArchiveSeen) Fields(c *Codec)    { Uint(c, &a.ID) }
func (a *ArchiveChecked) Fields(c *Codec) { Uint(c, &a.Segment) }

func (s *Consent) Fields(c *Codec) {
	Uint(c, &s.Node)
	Uint(c, &s.Beyond)
}

const tagArchiveTermsCommand, tagArchiveTermsBody = 160, 161

func (*ArchiveTerms) commandTag() uint8 { return tagArchiveTermsCommand }
func (*ArchiveTerms) bodyTag() uint8    { return tagArchiveTermsBody }

func (t *ArchiveTerms) Fields(c *Codec) {
	Uint(c, &t.Node)
	Uint(c, &t.Bytes)
	Uint(c, &t.Millis)
}
