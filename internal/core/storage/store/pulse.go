package store

import (
	"errors"
	"slices"

	"tideline/internal/core/wire"
)

// Two clusters that cannot reach each other may still share the archive. So a leader keeps writing its pulse there. A rescue sees by
// it that the old cluster lives, and the old cluster that a successor does. See journal/decisions/archive/a-pulse-in-the-archive.md.

// maxPulseBytes also bounds the wait for an archive that hangs, which grows with the length of a read.
const maxPulseBytes = 1 << 20

// Pulse is a CRC, and then the fields.
type Pulse struct {
	Beat    uint64 // Fresh entropy, and never 0.
	Members []wire.Member
	// Signature is of PulseStatement, which is the same for every beat: it shows only that the cluster has had a leader.
	Signature []byte
}

// Fields lists the fields for a codec.
func (p *Pulse) Fields(c *wire.Codec) {
	wire.Uint(c, &p.Beat)
	wire.List(c, &p.Members)
	c.Bytes(&p.Signature)
}

// PulseName is the name of a cluster's pulse.
func PulseName(cluster wire.ClusterID) string { return anchorsPrefix(cluster) + "pulse" }

// PulseStatement is what a cluster's leader signs.
func PulseStatement(cluster wire.ClusterID) []byte { return Statement(PulseName(cluster), wire.Hash{}) }

// ReadPulse gives the zero Pulse if there is none, or it is damaged. A cluster that lives soon writes it again.
func ReadPulse(archive Archive, cluster wire.ClusterID) (Pulse, error) {
	for range archiveTries {
		var pulse Pulse
		switch data, err := archive.Get(PulseName(cluster), 0, maxPulseBytes); {
		case errors.Is(err, ErrNotFound), errors.Is(err, ErrUnreadable):
			return Pulse{}, nil
		case err != nil:
			return Pulse{}, err
		case HasChecksum(data) && wire.Unmarshal(data[ChecksumBytes:], &pulse) == nil:
			return pulse, nil
		}
	}
	return Pulse{}, nil
}

// FindSuccessor returns the record of a cluster that carries on from this one and has had a leader, or else the zero record.
// Whoever can write to the archive must not be able to stop a cluster, so only a pulse that passes verify counts.
// The error is that of any record or pulse that had to be passed over.
func FindSuccessor(archive Archive, cluster wire.ClusterID, verify func(statement, signature []byte) error) (Succession, error) {
	numbers, trouble := ListSuccessions(archive)
	for _, number := range slices.Backward(numbers) {
		record, err := ReadSuccession(archive, number)
		if record.Cluster == cluster {
			break // No earlier record can name it.
		}
		var pulse Pulse
		if slices.Contains(record.Predecessors, cluster) {
			pulse, err = ReadPulse(archive, record.Cluster)
		}
		if pulse.Beat != 0 {
			if err = verify(PulseStatement(record.Cluster), pulse.Signature); err == nil {
				return record, nil
			}
		}
		trouble = errors.Join(trouble, err)
	}
	return Succession{}, trouble
}
