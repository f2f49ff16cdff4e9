package store

import (
	"strings"

	"tideline/internal/core/wire"
)

// SuccessionsFolder has the records that rescues leave, of every cluster in an archive.
const SuccessionsFolder = ".successions"

// ForeignFolder is the outermost folder in a name that Tideline did not make, with its slash, or "" if there is none. An archive
// may share its place with anything, such as lost+found or a filer's snapshots, and no listing goes into those.
func ForeignFolder(name string) string {
	for rest := name; ; {
		folder, below, isFolder := strings.Cut(rest, "/")
		if rest = below; !isFolder {
			return ""
		} else if !isOwnFolder(folder) {
			return name[:len(name)-len(rest)]
		}
	}
}

func isOwnFolder(name string) bool {
	switch name {
	case MarkerFolder, AnchorsFolder, ClaimsFolder, SuccessionsFolder:
		return true
	}
	var cluster wire.ClusterID
	return cluster.UnmarshalText([]byte(name)) == nil && name == cluster.String()
}
