package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/raft"
	"tideline/internal/core/wire"
)

// errForeignManifest is no damage, since the checksum is right. To pass over it would start an empty log over the directory.
var errForeignManifest = errors.New("the manifest is whole, but its fields are not those that this program knows: " +
	"use the release of tideline that wrote it")

const (
	manifestName        = "manifest"
	manifestMagic       = "TIDELINE"
	manifestHeaderBytes = 20
	manifestBlocks      = 4
)

// Manifest is the root of a directory.
//
// The manifest has four blocks, and the floor records follow (floor_records.go). Generation g goes to blocks g%2 and g%2+2, so a torn write leaves the previous
// generation whole, and one damaged block leaves the current one whole. Each block is, in little-endian:
//
//	0            8     12        16       20
//	+------------+-----+---------+--------+--------+-------
//	| "TIDELINE" | CRC | version | length | fields | zeros
//	+------------+-----+---------+--------+--------+-------
//
// The CRC covers the version, the length and the fields.
type Manifest struct {
	// Format is the version, of the directory's layout, the manifest and the stamps. It follows the log's, but none is written
	// below wire.OldestFormat.
	Format     wire.Format
	Generation uint64
	Cluster    wire.ClusterID
	Node       wire.NodeID
	Identity   uint64 // Of the manifest file itself. A file-level copy has another.
	Salt       uint64 // Keys the stamps, so that neither a payload nor another disk's slot can pass for one.
	Key        Key    // Unlike the salt, it never changes.
	// GenerationFile is the identity of the file that is named for the generation, or 0. See generation.go.
	GenerationFile uint64
	// Unnamed says that there was no room for that file, or for its new name. So a backup of this manifest would go unnoticed.
	Unnamed bool
	// MayBeOld says that the replica has started from such a manifest, or with a floor record gone, and has not been admitted since.
	MayBeOld bool
	// AcknowledgedUnsealed says that frames beyond Floor may have been acknowledged, so that their loss could pass for a torn write.
	// Only 59dc9c7f set it, and it stays until the disk is next admitted.
	AcknowledgedUnsealed bool
	// WasLoaded says that the hypervisor has loaded this machine from a snapshot of its memory since the disk was last admitted.
	WasLoaded bool

	AnchorID uint64 // Of the anchor that follows this disk, or 0 if none has yet.

	Hard      raft.HardState
	Sightings []wire.Sighting
	Evidence  wire.LogSummary  // A committed log that the replica has heard of, beyond Commit.
	Testimony wire.CommitProof // In the place of Evidence, if that rests on a witness.
	// Committed is the furthest committed frame whose digest the replica knows.
	Committed wire.Tip
	// KeyGeneration is that of the key of the proofs under which the evidence was heard. The key itself is in the anchor.
	KeyGeneration uint32
	Proof         wire.CommitProof // A relay's latest.

	// Floor is where the log had been written to when this generation was. It may have gone further since. A survey raises it
	// to the furthest floor record.
	Floor wire.LogID
	// Cut is the last generation that shortened the log. Beyond Floor, slots stamped before it are leftovers.
	Cut    uint64
	Commit wire.Position // Committed, and not beyond Floor.
	// CutFrom is the furthest that the log had reached before any cut. See Anchor.Accuses. Version 3 lacks it, and gets no
	// benefit of the doubt: an old disk that is believed can lose entries, and an intact one that is not is only rebuilt.
	CutFrom wire.LogID

	Checkpoint Checkpoint
	JoinedAt   wire.Position // Where the latest snapshot that replaced the log ends, or 0.
	First      wire.Segment  // The segments before this are dropped.
	Missing    Ranges
	Skipped    Ranges // What snapshots have skipped, of that.
	// Doubted is, for each snapshot that replaced the log, the part beneath it that this disk did not know to be committed. A leader
	// that was reverted with its memory seals two frames under one mark, so a term does not prove a frame there.
	Doubted Ranges
	// SureTo is how far the disk's frames were known to be committed before damage cut its log short.
	SureTo wire.Position
	// Unneeded says that the disk had frames in doubt when it was founded from a seed, and that the seed does not vouch for
	// them: it was made without this disk, or another survivor had a different frame under one of their marks.
	Unneeded bool
}

// noteDamage keeps what the commit position says of the frames that lie behind the damage.
func (m *Manifest) noteDamage() {
	sure := m.Commit
	if len(m.Doubted) > 0 {
		sure = min(sure, m.Doubted[0].From)
	}
	m.SureTo = max(m.SureTo, sure)
}

// EnterKeyGeneration forgets the evidence of any other generation, which may have been forged with its key.
func (m *Manifest) EnterKeyGeneration(generation uint32) {
	if m.KeyGeneration != generation {
		m.KeyGeneration = generation
		m.Evidence, m.Testimony = wire.LogSummary{}, ""
	}
}

// Fields lists the manifest's fields for a codec.
func (m *Manifest) Fields(c *wire.Codec) {
	wire.Uint(c, &m.Generation)
	wire.Uint(c, &m.Cluster)
	wire.Uint(c, &m.Node)
	wire.Uint(c, &m.Identity)
	wire.Uint(c, &m.Salt)
	wire.Uint(c, &m.Key)
	m.Hard.Fields(c)
	wire.List(c, &m.Sightings)
	m.Floor.Fields(c)
	wire.Uint(c, &m.Cut)
	wire.Uint(c, &m.Commit)
	m.Checkpoint.Fields(c)
	wire.Uint(c, &m.First)
	wire.List(c, (*[]Range)(&m.Missing))
	if endsEarly(c) { // As version 2 does.
		return
	}
	m.Evidence.Fields(c)
	wire.Uint(c, &m.JoinedAt)
	skipProofKey(c)
	m.Proof.Fields(c)
	wire.List(c, (*[]Range)(&m.Skipped))
	wire.Uint(c, &m.KeyGeneration)
	wire.Uint(c, &m.AnchorID)
	wire.Uint(c, &m.GenerationFile)
	m.Hard.Held.Fields(c)
	if endsEarly(c) { // As version 3 does.
		return
	}
	wire.List(c, (*[]Range)(&m.Doubted))
	wire.Uint(c, &m.SureTo)
	c.Bool(&m.Unnamed)
	c.Bool(&m.MayBeOld)
	c.Bool(&m.Unneeded)
	m.CutFrom.Fields(c)
	if c.Since(5) {
		m.fieldsOfVersion5(c)
	}
	if c.Since(6) {
		c.Bool(&m.WasLoaded)
		m.Testimony.Fields(c)
		m.Committed.Fields(c)
	}
}

// fieldsOfVersion5 are zero in the manifest of an older release.
func (m *Manifest) fieldsOfVersion5(c *wire.Codec) {
	c.Bool(&m.AcknowledgedUnsealed)
	m.Checkpoint.list.Fields(c)
}

func (m *Manifest) block() []byte {
	format := max(m.Format, wire.OldestFormat)
	block := wire.MarshalVersion(make([]byte, manifestHeaderBytes, wire.BlockBytes), format, m)
	if len(block) > wire.BlockBytes && m.Testimony != "" {
		// A proof with very many tags, beside very many gaps. The evidence is then kept as if a replica had given it.
		shorter := *m
		shorter.Evidence, shorter.Testimony = m.Testimony.LogSummary(), ""
		return shorter.block()
	}
	assert.That(len(block) <= wire.BlockBytes, "the manifest fits in a block")
	copy(block, manifestMagic)
	binary.LittleEndian.PutUint32(block[12:], uint32(format))
	binary.LittleEndian.PutUint32(block[16:], uint32(len(block)))
	binary.LittleEndian.PutUint32(block[8:], wire.Checksum(block[12:]))
	return block[:wire.BlockBytes]
}

func (m *Manifest) write(disk Disk) error {
	block := m.block()
	for at := int64(m.Generation % 2); at < manifestBlocks; at += 2 {
		if err := disk.Write(manifestName, at*wire.BlockBytes, block); err != nil {
			return err
		}
	}
	return disk.Sync(manifestName)
}

// amend rewrites the generation that is on disk. It syncs one copy at a time, so that a power loss leaves the other whole.
func (m *Manifest) amend(disk Disk) error {
	block := m.block()
	first := int64(m.Generation & 1)
	for _, at := range []int64{first, first + 2} {
		if err := disk.Write(manifestName, at*wire.BlockBytes, block); err != nil {
			return err
		}
		if err := disk.Sync(manifestName); err != nil {
			return err
		}
	}
	return nil
}

// create writes the first manifest that a file holds, or the first since the file was copied.
func (m *Manifest) create(disk Disk) (err error) {
	if err = disk.Allocate(manifestName, manifestBlocks*wire.BlockBytes); err != nil {
		return err
	}
	if m.Identity, err = disk.Identity(manifestName); err != nil {
		return err
	}
	if err = m.write(disk); err != nil {
		return err
	}
	return disk.SyncDirectory()
}

// readManifest returns the newest whole generation, or nil if there is none. With it comes ErrUnreadable if blocks that
// could not be read may hold a newer.
func readManifest(disk Disk) (newest *Manifest, err error) {
	var whole [2]bool
	var unread [2]error
	for at := range int64(manifestBlocks) {
		block, err := disk.Read(manifestName, at*wire.BlockBytes, wire.BlockBytes)
		switch {
		case errors.Is(err, ErrUnreadable):
			unread[at%2] = fmt.Errorf("%w in the manifest: %w", ErrDamaged, err)
		case errors.Is(err, ErrNotFound):
			return nil, nil
		case err != nil:
			return nil, fmt.Errorf("reading the manifest: %w", err)
		case len(block) == wire.BlockBytes:
			m, err := parseManifest(block)
			if err != nil && !errors.Is(err, wire.ErrMalformed) {
				return nil, err
			}
			if whole[at%2] = whole[at%2] || err == nil; err == nil && (newest == nil || m.Generation > newest.Generation) {
				newest = m
			}
		}
	}
	for pair := range whole {
		if !whole[pair] && unread[pair] != nil {
			return newest, unread[pair]
		}
	}
	return newest, nil
}

func parseManifest(block []byte) (*Manifest, error) {
	length := binary.LittleEndian.Uint32(block[16:])
	if !bytes.HasPrefix(block, []byte(manifestMagic)) || length < manifestHeaderBytes || length > wire.BlockBytes ||
		binary.LittleEndian.Uint32(block[8:]) != wire.Checksum(block[12:length]) {
		return nil, wire.ErrMalformed
	}
	version := binary.LittleEndian.Uint32(block[12:])
	if version < oldestVersion || wire.Format(version) > wire.NewestFormat {
		return nil, &wire.VersionError{Format: "data directory", Found: version, Known: uint32(wire.NewestFormat)}
	}
	m := &Manifest{Format: wire.Format(version)}
	if wire.UnmarshalVersion(block[manifestHeaderBytes:length], m.Format, m) != nil {
		return nil, errForeignManifest
	}
	return m, nil
}
