package rescue

import (
	"math"
	"slices"
	"strings"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// A year's archive has hundreds of millions of objects, and the log is down while a rescue lists them. So of a long folder only
// both ends are listed: the start says whose it is, and the end is what is replayed. The segments between are taken to be there.
// ReadArchive checks them, and so does the new cluster's scrubber.

// usualWindow is how many of a folder's newest segments are listed at least. At the usual size they hold 2 TB.
const usualWindow = 1 << 15

// listing is the names in an archive, in order, but for those in the middle of long folders.
type listing struct {
	names    []string
	unlisted []unlisted
}

// unlisted is the segments of a folder from one up to another.
type unlisted struct {
	cluster  wire.ClusterID
	from, to wire.Segment
}

func listArchive(archive store.Archive, window wire.Segment) (l listing, err error) {
	page := int(window)
	for after, skipped := "", wire.ClusterID(0); ; {
		names, err := archive.ListAfter("", after, page)
		if err != nil {
			return l, err
		}
		if l.names = append(l.names, names...); len(names) < page {
			return l, nil
		}
		after = names[len(names)-1]
		folder, _, _ := strings.Cut(after, "/")
		var cluster wire.ClusterID
		reached, isNumbered := store.NumberOf(after)
		if !isNumbered || cluster.UnmarshalText([]byte(folder)) != nil || cluster == skipped || !strings.HasPrefix(names[0], folder) {
			continue
		}
		skipped = cluster
		last, err := nearLast(archive, cluster, reached, window/4)
		if err != nil {
			return l, err
		}
		if last-reached > window {
			// The objects of the segment that was reached are listed only in part.
			partial, _ := slices.BinarySearch(l.names, store.NumberedPrefix(cluster, reached))
			l.names, l.unlisted = l.names[:partial], append(l.unlisted, unlisted{cluster, reached, last - window})
			after = store.NumberedPrefix(cluster, last-window)
		}
	}
}

// nearLast finds a segment of a folder that is within so many of its last, by a search that starts at one which is there.
func nearLast(archive store.Archive, cluster wire.ClusterID, found, within wire.Segment) (wire.Segment, error) {
	low, high := uint64(found), uint64(math.MaxUint32)
	for step := uint64(within); high-low > uint64(within); step *= 4 {
		probe := low + min(step, (high-low)/2)
		names, err := archive.ListAfter(cluster.String()+"/", store.NumberedPrefix(cluster, wire.Segment(probe)), 1)
		if err != nil {
			return 0, err
		}
		if _, isNumbered := store.NumberOf(strings.Join(names, "")); isNumbered {
			low = probe
		} else {
			high = probe
		}
		step = min(step, math.MaxUint32)
	}
	return wire.Segment(low), nil
}

// has takes a segment that was not listed to be there.
func (l *listing) has(name string) bool {
	if _, found := slices.BinarySearch(l.names, name); found || len(l.unlisted) == 0 {
		return found
	}
	segment, _ := store.NumberOf(name)
	return slices.ContainsFunc(l.unlisted, func(u unlisted) bool {
		folder := wire.History{{Cluster: u.cluster}}
		return u.from <= segment && segment < u.to && name == store.ArchiveName(folder, segment)
	})
}

// under is the names that start with a prefix.
func (l *listing) under(prefix string) []string {
	from, _ := slices.BinarySearch(l.names, prefix)
	to := from
	for to < len(l.names) && strings.HasPrefix(l.names[to], prefix) {
		to++
	}
	return l.names[from:to]
}

// skipUnlisted takes a loop over a log's segments from within those that were not listed to the last of them.
func (l *listing) skipUnlisted(history wire.History, segment wire.Segment) wire.Segment {
	for _, u := range l.unlisted {
		if u.from < segment && segment < u.to && history.TermStartBefore((segment+1).Start()).Cluster == u.cluster &&
			history.TermStartBefore(u.to.Start()).Cluster == u.cluster {
			return u.to - 1
		}
	}
	return segment
}
