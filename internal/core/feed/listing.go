package feed

import (
	"slices"
	"strings"

	"tideline/internal/core/state/streams"
	"tideline/internal/core/wire"
)

// stepStreams is how many streams a listing asks for at a time.
const stepStreams = 256

// listing is one page of streams or topics, in the order of their names. It outlasts its builder, which ends whenever it waits for the disk.
//
// The name at which the next page begins must give away nothing. So a listing looks only under the prefixes that its user has a right to.
type listing struct {
	prefixes []string // Those that are left, in order. None begins with another.
	from     string   // Where the next step begins.
	found    []streams.Listed
	isAsking bool
	then     func(ok bool) // Is to be told when that ends.

	views       []wire.TopicView
	room, bytes int // How many more streams it may look at, and the size of the views.
}

// newListing returns nil for any other request.
func newListing(request *wire.CatalogRequest) *listing {
	if !request.ListTopics && !request.ListStreams {
		return nil
	}
	l := &listing{from: request.FromName, room: wire.SampledStreams}
	if request.ListTopics {
		l.room = wire.MaxCatalogPage
	}
	visible := request.Visible()
	for _, prefix := range slices.Sorted(slices.Values(visible)) {
		if strings.HasPrefix(request.Prefix, prefix) {
			prefix = request.Prefix
		}
		isPassed := prefix < request.FromName && !strings.HasPrefix(request.FromName, prefix)
		isCovered := len(l.prefixes) > 0 && strings.HasPrefix(prefix, l.prefixes[len(l.prefixes)-1])
		if strings.HasPrefix(prefix, request.Prefix) && !isPassed && !isCovered {
			l.prefixes = append(l.prefixes, prefix)
		}
	}
	return l
}

func (l *listing) prefix() string { return strings.TrimSuffix(l.prefixes[0], wire.EndOfName) }

func (l *listing) take(page *streams.Page) {
	switch l.isAsking = false; {
	case page == nil:
	case l.prefix() != l.prefixes[0]:
		isThere := len(page.Streams) > 0 && page.Streams[0].Name == l.prefix()
		if l.prefixes = l.prefixes[1:]; isThere {
			l.found = page.Streams[:1]
		}
	case len(page.Streams) > stepStreams:
		l.found, l.from = page.Streams[:stepStreams], page.Streams[stepStreams].Name
	default:
		l.found, l.prefixes = page.Streams, l.prefixes[1:]
	}
	if then := l.then; then != nil {
		l.then = nil
		then(page != nil)
	}
}

func (l *listing) nextName() string {
	switch {
	case len(l.found) > 0:
		return l.found[0].Name
	case len(l.prefixes) > 0:
		return max(l.from, l.prefix())
	}
	return ""
}

// listStream shows a stream as a topic of one partition, whatever its name, unless topics are being listed. Those leave out the topic of the
// whole log, which is served only by name. Some clients match their patterns against internal topics too, and would get every record twice.
func (b *catalogBuilder) listStream() (work int, reply wire.Message) {
	l := b.listing
	if l.room == 0 || l.bytes >= pageBytes || len(l.found)+len(l.prefixes) == 0 {
		b.topicsDone, b.catalog.Topics, b.catalog.NextName = true, l.views, l.nextName()
		return 0, nil
	}
	if len(l.found) == 0 {
		l.isAsking = true
		if b.Rows.List(b.user, l.prefix(), l.from, stepStreams, l.take); l.isAsking {
			b.query.fetch, reply = func(then func(bool)) { l.then = then }, awaitsRows
		}
		return 2 * stepStreams, reply
	}
	found := l.found[0]
	l.found, l.room = l.found[1:], l.room-1
	var view wire.TopicView
	if b.request.ListTopics {
		view = b.state.TopicOf(found)
	} else if !found.IsVacant {
		view = wire.TopicView{Name: found.Name, Topic: wire.Topic{Partitions: 1}, Ends: []wire.Offset{found.End}}
		if found.Start > 0 {
			view.Starts = []wire.Offset{found.Start}
		}
	}
	if view.Partitions > 0 {
		b.state.Withheld.LowerEnds(&view)
		l.views = append(l.views, view)
		l.bytes += len(view.Name) + 8*view.Offsets() + view.Settings.Size()
	}
	return topicWork + len(view.Ends), nil
}
