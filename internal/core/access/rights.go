// Package access says what a user may do. It is pure, and speaks only of native messages, so one set of rules covers
// every door: package session applies [Rights.Judge] to each request and [Rights.Censor] to each catalog.
//
// Client IDs need no right, because no two users can name the same one. The log knows alice's ID "billing" as
// "billing@alice", and keeps the numbers of her Kafka producers apart from everyone else's in the same way.
package access

import (
	"fmt"
	"slices"
	"strings"

	"tideline/internal/core/wire"
)

// Everything, in place of a prefix, covers every name and the log as a whole. The empty prefix is not allowed to mean
// that, since it is what a forgotten variable turns into.
const Everything = "*"

// Exactly, before a name, covers only that stream or group, with the partitions of such a topic or the shards of such a cursor.
const Exactly = "="

// Prefixes are the names that one right covers.
type Prefixes []string

// Cover reports whether the right extends to the name.
func (p Prefixes) Cover(name string) bool { return p.cover(name, true) }

// Include reports whether the right extends to all that one more prefix would cover.
func (p Prefixes) Include(prefix string) bool { return p.cover(strings.CutPrefix(prefix, Exactly)) }

// coverAllFrom reports whether it extends to every name that begins in this way.
func (p Prefixes) coverAllFrom(start string) bool { return p.cover(start, false) }

func (p Prefixes) cover(name string, isWhole bool) bool {
	for _, prefix := range p {
		prefix, isExact := strings.CutPrefix(prefix, Exactly)
		rest, begins := strings.CutPrefix(name, prefix)
		if prefix == Everything || begins && (!isExact || isWhole && rest == "" || strings.HasPrefix(rest, wire.PartitionMark)) {
			return true
		}
	}
	return false
}

// CoverEverything reports whether the right extends to every name that there could be.
func (p Prefixes) CoverEverything() bool { return slices.Contains(p, Everything) }

// Rights are what one user may do. None implies another.
type Rights struct {
	Read   Prefixes `toml:"read,omitempty"`
	Append Prefixes `toml:"append,omitempty"`
	// Admin is over topics. To be admin of everything is also to be admin of the cluster.
	Admin Prefixes `toml:"admin,omitempty"`
	// Groups are the cursors and groups, Kafka's among them, that the user may join, look at and change.
	Groups Prefixes `toml:"groups,omitempty"`
}

// All is every right to everything.
func All() Rights {
	all := Prefixes{Everything}
	return Rights{Read: all, Append: all, Admin: all, Groups: all}
}

// Check says what is wrong with the prefixes, if anything.
func (r *Rights) Check() error {
	all := slices.Concat(r.Read, r.Append, r.Admin, r.Groups)
	if len(all) > maxPrefixes {
		return fmt.Errorf("a user's rights have at most %d prefixes", maxPrefixes)
	}
	for _, prefix := range all {
		if wire.CheckName(strings.TrimPrefix(prefix, Exactly)) != nil || prefix != Everything && strings.Contains(prefix, Everything) {
			return fmt.Errorf(`%.300q is not a prefix: write how the names begin, as in "orders.", or "=orders" for one name, `+
				`or "*" alone for everything`, prefix)
		}
	}
	return nil
}

// sees reports whether the user may know that a stream exists and where it ends, which any right to it allows.
func (r *Rights) sees(stream string) bool {
	return r.Read.Cover(stream) || r.Append.Cover(stream) || r.Admin.Cover(stream)
}

// Visible is the prefixes of the streams that the user may know of, or nil for all.
func (r *Rights) Visible() []string {
	visible := append(Prefixes{}, slices.Concat(r.Read, r.Append, r.Admin)...)
	if visible.CoverEverything() {
		return nil
	}
	for i, prefix := range visible {
		if name, isExact := strings.CutPrefix(prefix, Exactly); isExact {
			visible[i] = name + wire.EndOfName
			visible = append(visible, name+wire.PartitionMark)
		}
	}
	return visible
}

// SeesTopic reports whether the user may know of a topic, and of what groups have done with it.
func (r *Rights) SeesTopic(topic string) bool {
	if topic == wire.WholeLogTopic {
		return r.Read.CoverEverything()
	}
	return r.sees(topic)
}

// Censor takes out of a catalog what the user may not see. A topic keeps its place, and is marked as denied whether
// or not it exists, unless the catalog is a listing.
func (r *Rights) Censor(catalog *wire.Catalog) {
	for i, view := range catalog.Topics {
		if !r.SeesTopic(view.Name) {
			catalog.Topics[i] = wire.TopicView{Name: view.Name, Denied: true}
		}
	}
	if catalog.Listing {
		catalog.Topics = slices.DeleteFunc(catalog.Topics, func(view wire.TopicView) bool { return view.Denied })
	}
	catalog.Groups = slices.DeleteFunc(catalog.Groups, func(view wire.GroupView) bool { return !r.Groups.Cover(view.Name) })
	catalog.Cursors = slices.DeleteFunc(catalog.Cursors, func(cursor wire.Cursor) bool { return !r.Groups.Cover(cursor.Name) })
	hidden := func(committedOffset wire.CommittedOffset) bool { return !r.SeesTopic(committedOffset.Topic) }
	for i := range catalog.Groups {
		view := &catalog.Groups[i]
		view.Pending = slices.DeleteFunc(view.Pending, hidden)
		view.Roster = nil // It names its members' topics, and only the coordinator needs it.
		if view.Censored = slices.ContainsFunc(view.CommittedOffsets, hidden); view.Censored {
			view.CommittedOffsets = slices.DeleteFunc(slices.Clone(view.CommittedOffsets), hidden)
		}
	}
}
