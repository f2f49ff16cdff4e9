package store

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"tideline/internal/core/wire"
)

// Succession is a rescue's record that a cluster takes the place of others. It is a CRC, and then the fields.
type Succession struct {
	Number       uint64 // From 1.
	Cluster      wire.ClusterID
	Predecessors []wire.ClusterID
	Founders     []wire.Member // Release 0.1.0 recorded none.
	Floor        wire.Floor    // Of the new cluster's numbers. Releases up to 122d1224 recorded neither of these two.
	Partings     wire.Partings
}

// Fields lists the fields for a codec.
func (r *Succession) Fields(c *wire.Codec) {
	wire.Uint(c, &r.Number)
	wire.Uint(c, &r.Cluster)
	wire.Each(c, &r.Predecessors, wire.Uint)
	if !c.Decoding() || len(c.Rest()) > 0 {
		wire.List(c, &r.Founders)
	}
	if !c.Decoding() || len(c.Rest()) > 0 {
		wire.Uint(c, &r.Floor)
		wire.List(c, (*[]wire.Parting)(&r.Partings))
	}
}

// SuccessionName is the name of a record.
func SuccessionName(number uint64) string {
	return fmt.Sprintf("%s/%010d", SuccessionsFolder, number)
}

// ListSuccessions gives the numbers of the records, in order.
func ListSuccessions(archive Archive) (numbers []uint64, err error) {
	names, err := archive.List(SuccessionsFolder + "/")
	for _, name := range names {
		if number, _ := strconv.ParseUint(strings.TrimPrefix(name, SuccessionsFolder+"/"), 10, 64); name == SuccessionName(number) {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// ReadSuccession returns ErrDamaged if it gets wrong bytes several times.
func ReadSuccession(archive Archive, number uint64) (record Succession, err error) {
	const tries = 5
	for range tries {
		data, err := archive.Get(SuccessionName(number), 0, math.MaxInt)
		if err != nil {
			return record, err
		}
		if HasChecksum(data) && wire.Unmarshal(data[ChecksumBytes:], &record) == nil && record.Number == number {
			return record, nil
		}
	}
	return Succession{}, fmt.Errorf("%w: the archive's %s", ErrDamaged, SuccessionName(number))
}

// isRecorded reports whether the archive has the record of a cluster's seed.
func isRecorded(archive Archive, cluster wire.ClusterID) (bool, error) {
	numbers, err := ListSuccessions(archive)
	for _, number := range slices.Backward(numbers) {
		if record, err := ReadSuccession(archive, number); err != nil || record.Cluster == cluster {
			return err == nil, err
		}
	}
	return false, err
}

// ErrSucceeded reports that a rescue has made a seed from this cluster's log.
var ErrSucceeded = errors.New("another cluster carries on from this one")

// CheckNotSucceeded comes before anything is removed from the archive. A successor's log begins in this cluster's folder, and the
// replicas here may have been cut off all the while, and know nothing of it.
func CheckNotSucceeded(archive Archive, cluster wire.ClusterID) error {
	numbers, err := ListSuccessions(archive)
	if err != nil {
		return err
	}
	for _, number := range slices.Backward(numbers) {
		switch record, err := ReadSuccession(archive, number); {
		case err != nil:
			return fmt.Errorf("could not tell whether another cluster carries on from this one: %w", err)
		case record.Cluster == cluster:
			return nil // No earlier record can name it.
		case slices.Contains(record.Predecessors, cluster):
			return fmt.Errorf("%w: cluster %v needs its objects. Stop these replicas. Only if that cluster's seed will never be "+
				"used, delete %s from the archive", ErrSucceeded, record.Cluster, SuccessionName(number))
		}
	}
	return nil
}
