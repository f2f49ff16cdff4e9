// Package access says what a user may do. It is pure, and speaks only of native messages, so one set of rules covers
// every door: package session applies [Rights.Judge] to each request and [Rights.Censor] to each catalog.
//
// Client IDs need no right, because no two users can name the same one. The log knows alice's ID "billing" as
// "billing@" and her wire.User.Owner, and keeps the numbers of her Kafka producers apart from everyone else's in the same way.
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

// Prefixes are the names that one right covers, as the log keeps them. See ParsePrefixes.
type Prefixes []string

// Cover reports whether the right extends to a stream or a topic.
func (p Prefixes) Cover(stream string) bool { return p.cover(stream, topicOf) }

// CoverCursor reports whether the right extends to a cursor.
func (p Prefixes) CoverCursor(name string) bool { return p.cover(name, wire.GroupOfCursor) }

// CoverGroup reports whether the right extends to a Kafka group.
func (p Prefixes) CoverGroup(name string) bool {
	return p.cover(name, func(name string) string { return name })
}

// Include reports whether the right extends to all that one more prefix would cover.
func (p Prefixes) Include(prefix string) bool {
	if name, isExact := strings.CutPrefix(prefix, Exactly); isExact {
		return p.CoverGroup(name)
	}
	return p.coverAllFrom(prefix)
}

func (p Prefixes) includeAll(others Prefixes) bool {
	sorted := slices.Sorted(slices.Values(p)) // Most are simply still there, and there can be thousands.
	return !slices.ContainsFunc(others, func(other string) bool {
		_, isKept := slices.BinarySearch(sorted, other)
		return !isKept && !p.Include(other)
	})
}

// coverAllFrom reports whether it extends to every name that begins in this way.
func (p Prefixes) coverAllFrom(start string) bool {
	return slices.ContainsFunc(p, func(prefix string) bool {
		return prefix == Everything || !strings.HasPrefix(prefix, Exactly) && strings.HasPrefix(start, prefix)
	})
}

// cover is told how to find the name of which another is a partition or a shard.
func (p Prefixes) cover(name string, wholeOf func(part string) string) bool {
	return p.coverAllFrom(name) || slices.ContainsFunc(p, func(prefix string) bool {
		exact, isExact := strings.CutPrefix(prefix, Exactly)
		return isExact && strings.HasPrefix(name, exact) && (name == exact || wholeOf(name) == exact)
	})
}

// topicOf is the topic of which a stream can be a partition, or else the stream.
func topicOf(stream string) string {
	if topic, partition, ok := wire.StreamPartition(stream); ok && partition < wire.MaxPartitions {
		return topic
	}
	return stream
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

// include reports whether these rights allow all that the others do.
func (r Rights) include(others Rights) bool {
	return r.Read.includeAll(others.Read) && r.Append.includeAll(others.Append) &&
		r.Admin.includeAll(others.Admin) && r.Groups.includeAll(others.Groups)
}

// Check says what is wrong with the prefixes, if anything.
func (r *Rights) Check() error {
	all := slices.Concat(r.Read, r.Append, r.Admin, r.Groups)
	if len(all) > maxPrefixes {
		return fmt.Errorf("a user's rights have at most %d prefixes", maxPrefixes)
	}
	for _, prefix := range all {
		if wire.CheckName(strings.TrimPrefix(prefix, Exactly)) != nil || prefix != Everything && strings.Contains(prefix, Everything) {
			return fmt.Errorf(`%.300q is not a prefix or a name: write "orders" for one name, "orders." or "orders*" for all that begin so, `+
				`or "*" alone for everything`, prefix)
		}
	}
	return nil
}

// sees reports whether the user may know that a stream exists and where it ends, which any right to it allows.
func (r *Rights) sees(stream string) bool {
	if stream == wire.AuditStream {
		return r.Admin.CoverEverything()
	}
	return r.Read.Cover(stream) || r.Append.Cover(stream) || r.Admin.Cover(stream)
}

// Reads reports whether the user may read a stream. The audit trail is for the cluster's admins, whatever their right to read.
func (r *Rights) Reads(stream string) bool {
	if stream == wire.AuditStream {
		return r.Admin.CoverEverything()
	}
	return r.Read.Cover(stream)
}

// Visible is the prefixes under which are all the streams that the user may know of, or nil for all. Censor hides any others there.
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

// firstSeenFrom is the first name, from this one on, that the user may know of, or "" if there is none.
func (r *Rights) firstSeenFrom(from string) string {
	if from == "" || r.sees(from) || from == wire.AuditStream { // A listing that goes on from that name is censored like any.
		return from
	}
	var names []string
	for _, prefix := range slices.Concat(r.Read, r.Append, r.Admin) {
		names = append(names, strings.TrimPrefix(prefix, Exactly))
	}
	topic, _, _ := strings.Cut(from, wire.PartitionMark)
	if r.hasExactly(topic) {
		for partition := range wire.MaxPartitions {
			names = append(names, wire.PartitionStream(topic, partition))
		}
	}
	if names = slices.DeleteFunc(names, func(name string) bool { return name < from }); len(names) > 0 {
		return slices.Min(names)
	}
	return ""
}

func (r *Rights) hasExactly(name string) bool {
	return slices.Contains(slices.Concat(r.Read, r.Append, r.Admin), Exactly+name)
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
		catalog.NextName = r.firstSeenFrom(catalog.NextName)
	}
	catalog.Groups = slices.DeleteFunc(catalog.Groups, func(view wire.GroupView) bool { return !r.Groups.CoverGroup(view.Name) })
	catalog.Cursors = slices.DeleteFunc(catalog.Cursors, func(cursor wire.Cursor) bool { return !r.Groups.CoverCursor(cursor.Name) })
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
