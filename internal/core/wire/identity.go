package wire

import (
	"fmt"
	"strconv"
	"strings"
)

// LogIdentity names one log. A config can be copied, and its cluster ID with it, but the founding is drawn by the replicas.
type LogIdentity struct {
	Cluster  ClusterID
	Founding Founding // 0 if it is not known, or does not matter.
}

func (id LogIdentity) String() string {
	if id.Founding == 0 {
		return id.Cluster.String()
	}
	return fmt.Sprintf("%v-%08x", id.Cluster, uint64(id.Founding))
}

// UnmarshalText reads what String wrote.
func (id *LogIdentity) UnmarshalText(text []byte) error {
	cluster, digits, hasFounding := strings.Cut(string(text), "-")
	founding, err := strconv.ParseUint(digits, 16, 64)
	if id.Cluster.UnmarshalText([]byte(cluster)) != nil || hasFounding && (err != nil || founding == 0 || id.Cluster == 0) {
		return fmt.Errorf("a cluster ID is up to 16 hexadecimal digits, and a log's adds a hyphen and more of them, unlike %q", text)
	}
	id.Founding = Founding(founding)
	return nil
}

// Contradicts reports whether two identities cannot be those of one log.
func (id LogIdentity) Contradicts(other LogIdentity) bool {
	return id.Cluster != 0 && other.Cluster != 0 && id.Cluster != other.Cluster || id.Founding.Contradicts(other.Founding)
}

// Log is the identity of the log that the catalog describes.
func (catalog *Catalog) Log() LogIdentity { return LogIdentity{catalog.Cluster, catalog.Founding} }

// Log is the identity of the node's log.
func (s *Status) Log() LogIdentity { return LogIdentity{s.Cluster, s.Founding} }
