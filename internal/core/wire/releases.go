package wire

import "slices"

// Releases names the release that each member was last heard to run, so that an operator can see that of one which is down.
// As a command it replaces the list before it. It is never changed in place.
type Releases []MemberRelease

// MemberRelease is one row of Releases.
type MemberRelease struct {
	Node    NodeID
	Release Release
}

// Of is zero for a node that is not listed.
func (rs Releases) Of(node NodeID) Release {
	if at := slices.IndexFunc(rs, func(row MemberRelease) bool { return row.Node == node }); at >= 0 {
		return rs[at].Release
	}
	return Release{}
}

const tagReleases = 129

func (*Releases) commandTag() uint8 { return tagReleases }

func (rs *Releases) Fields(c *Codec) { List(c, (*[]MemberRelease)(rs)) }

func (r *MemberRelease) Fields(c *Codec) {
	Uint(c, &r.Node)
	r.Release.Fields(c)
}
