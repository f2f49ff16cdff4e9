package web

import (
	"cmp"
	"context"
	"embed"
	"iter"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/server/monitor"
	"tideline/internal/server/session"
)

// The live page is in the folder live. What it fetches from /live/data is its own affair, and no part of the API.
//
//go:embed live
var assets embed.FS

const (
	// pagePolicy lets the page load nothing from elsewhere. It may only knock on other replicas, to find a living one.
	pagePolicy = "default-src 'self'; img-src 'self' data:; connect-src *; frame-ancestors 'none'"
	// replicaPatience is how long the page waits for each replica before it shows it as unreachable.
	replicaPatience = time.Second
	// These keep the page from costing the replica's goroutine more as the log grows.
	shownGroups, shownTopics = 100, 1024
)

// monitoring is a visit to the live page or the metrics.
type monitoring struct{ *visit }

func monitored(handle func(monitoring) error) func(*visit) error {
	return func(v *visit) error { return handle(monitoring{v}) }
}

func (v monitoring) asset() error {
	v.response.Header().Set("Content-Security-Policy", pagePolicy)
	return v.leaveTo(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(response, request, assets, "live/"+cmp.Or(request.PathValue("name"), "index.html"))
	}))
}

// report is what the page shows of one replica.
type report struct {
	Status *statusReply    `json:"status"`
	At     int64           `json:"at"`
	Waits  []uint64        `json:"waits"`
	Events []monitor.Event `json:"events"`
}

func (v monitoring) ownReport() (*report, error) {
	status, err := v.ownStatus()
	if err != nil {
		return nil, err
	}
	tally := v.Hub.Tally()
	return &report{statusOf(status), time.Now().UnixMilli(), tally.Waits[:], v.Monitor.Diary()}, nil
}

func (v monitoring) liveReplica() error {
	own, err := v.ownReport()
	if err != nil {
		return err
	}
	return v.reply(own)
}

type overview struct {
	Self       wire.NodeID     `json:"self"`
	WaitBounds []time.Duration `json:"wait_bounds"`
	Replicas   []overviewRow   `json:"replicas"`
}

type overviewRow struct {
	member
	Report *report `json:"report"` // Nil if the replica did not answer.
}

// liveCluster asks the other replicas, since the browser may have a tunnel to only this one. It shows them this
// replica's certificate, and never the user's password.
func (v monitoring) liveCluster() error {
	own, err := v.ownReport()
	if err != nil {
		return err
	}
	members := slices.Concat(own.Status.Members, own.Status.Relays)
	if !slices.ContainsFunc(members, func(m member) bool { return m.ID == v.Node }) {
		members = append(members, member{ID: v.Node}) // An empty disk knows of no members yet.
	}
	ctx, cancel := context.WithTimeout(v.request.Context(), replicaPatience)
	defer cancel()
	rows := make([]overviewRow, len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		rows[i] = overviewRow{member: m}
		asking.Go(func() {
			if theirs := new(report); m.ID == v.Node {
				rows[i].Report = own
			} else if v.remote(m).Get(ctx, Login{}, "/live/data/replica", theirs) == nil {
				rows[i].Report = theirs
			}
		})
	}
	asking.Wait()
	return v.reply(overview{v.Node, session.WaitBounds[:], rows})
}

type catalogReply struct {
	Streams     map[string]wire.Offset `json:"streams"` // Where each ends.
	Starts      map[string]wire.Offset `json:"starts"`
	Floor       wire.Floor             `json:"floor"`
	Groups      []groupLag             `json:"groups"`
	GroupCount  int                    `json:"group_count"`
	NextPage    string                 `json:"next_page,omitempty"`
	Cursors     []cursorReply          `json:"cursors"`
	CursorCount int                    `json:"cursor_count"`
}

// groupLag is how many entries lie beyond a group's committed offsets.
type groupLag struct {
	Name   string   `json:"name"`
	Topics []string `json:"topics"`
	Lag    *uint64  `json:"lag"` // Nil if its topics were too many to ask about, or are hidden, or if it has no offset in any.
	// Unbegun is the entries of its topics in partitions where it has committed nothing.
	Unbegun uint64 `json:"unbegun"`
	// These are only for the one group that the page has open.
	Partitions        []monitor.Place `json:"partitions,omitempty"`
	UnbegunPartitions []monitor.Place `json:"unbegun_partitions,omitempty"`

	places  []monitor.Place
	unbegun iter.Seq2[wire.CommittedOffset, uint64] // It visits every partition, so it is run only for the open group.
}

func (g *groupLag) open() {
	g.Partitions = g.places
	for start, lag := range g.unbegun {
		stream := wire.PartitionStream(start.Topic, int(start.Partition))
		g.UnbegunPartitions = append(g.UnbegunPartitions, monitor.Place{Stream: stream, Position: uint64(start.Offset), End: uint64(start.Offset) + lag})
	}
}

// maxStreamPages bounds how many pages of deleted streams one refresh passes over.
const maxStreamPages = 64

// listStreams gives the first page from there on that has any, since deleted streams take up room in a page too.
func (v monitoring) listStreams(prefix, from string) (page *wire.Catalog, err error) {
	for range maxStreamPages {
		page, err = v.page(wire.CatalogRequest{ListStreams: true, Prefix: prefix, FromName: from})
		if err != nil || len(page.Topics) > 0 || page.NextName == "" {
			break
		}
		from = page.NextName
	}
	return page, err
}

// maxGroupPages bounds what one scrape or refresh looks at: some 16 MiB of groups, and as much of cursors.
const maxGroupPages = 16

func (v monitoring) liveCatalog() error {
	streams, err := v.listStreams(orZero(optional(v.visit, "prefix", asText)), orZero(optional(v.visit, "page", asText)))
	if err != nil {
		return err
	}
	cursors, err := v.listConsumers(wire.CatalogRequest{ListCursors: true})
	if err != nil {
		return err
	}
	catalog, err := v.listConsumers(wire.CatalogRequest{ListGroups: true})
	if err != nil {
		return err
	}
	lags, err := v.lagsOf(catalog)
	if err != nil {
		return err
	}
	slices.SortFunc(lags, func(a, b groupLag) int {
		return cmp.Or(cmp.Compare(orZero(b.Lag)+b.Unbegun, orZero(a.Lag)+a.Unbegun), cmp.Compare(a.Name, b.Name))
	})
	reply := catalogReply{Streams: map[string]wire.Offset{}, Starts: map[string]wire.Offset{}, Groups: lags[:min(len(lags), shownGroups)], GroupCount: len(lags)}
	reply.Floor = streams.Rescues.Floor()
	reply.NextPage, reply.Cursors, reply.CursorCount = streams.NextName, cursorsOf(cursors), len(cursors.Cursors)
	slices.SortStableFunc(reply.Cursors, func(a, b cursorReply) int { return cmp.Compare(b.Lag, a.Lag) })
	reply.Cursors = reply.Cursors[:min(len(reply.Cursors), shownGroups)]
	opened := orZero(optional(v.visit, "group", asText))
	if at := slices.IndexFunc(reply.Groups, func(group groupLag) bool { return group.Name == opened }); at >= 0 {
		reply.Groups[at].open()
	}
	for _, stream := range streams.Topics {
		if stream.Has(0) {
			reply.Starts[stream.Name], reply.Streams[stream.Name] = stream.Start(0), stream.Ends[0]
		}
	}
	return v.reply(reply)
}

// liveStream says where a stream starts and ends at this replica, and how many partitions a topic of its name has.
func (v monitoring) liveStream() error {
	name := orZero(optional(v.visit, "name", asText))
	streams, err := v.page(wire.CatalogRequest{ListStreams: true, Prefix: name})
	if err != nil {
		return err
	}
	topics, err := v.page(wire.CatalogRequest{Topics: []string{name}})
	if err != nil {
		return err
	}
	reply := struct {
		Start      wire.Offset `json:"start"`
		End        wire.Offset `json:"end"`
		Partitions int         `json:"partitions"`
	}{Partitions: int(topics.Topics[0].Partitions)}
	if listed := streams.Topics; len(listed) > 0 && listed[0].Name == name && listed[0].Has(0) {
		reply.Start, reply.End = listed[0].Start(0), listed[0].Ends[0]
	}
	return v.reply(reply)
}

// page is this replica's own view, so it needs no leader.
func (v monitoring) page(request wire.CatalogRequest) (*wire.Catalog, error) {
	request.ID = 1
	page, err := ask[*wire.Catalog](v.visit, &request)
	if err != nil {
		return nil, err
	}
	return page, v.hold(page.Size())
}

// listConsumers joins the pages of a listing of groups or cursors.
func (v monitoring) listConsumers(request wire.CatalogRequest) (*wire.Catalog, error) {
	all := new(wire.Catalog)
	for range maxGroupPages {
		page, err := v.page(request)
		if err != nil {
			return nil, err
		}
		all.Groups, all.Cursors = append(all.Groups, page.Groups...), append(all.Cursors, page.Cursors...)
		all.Entries, all.Rescues = page.Entries, page.Rescues
		if request.From = page.Next; page.Next == 0 {
			break
		}
	}
	return all, nil
}

func (v monitoring) lagsOf(listing *wire.Catalog) ([]groupLag, error) {
	groups, floor := listing.Groups, listing.Rescues.Floor()
	topics, err := v.topicsOf(groups)
	if err != nil {
		return nil, err
	}
	entries := map[string]uint64{}
	for name, topic := range topics {
		for partition, end := range topic.Ends {
			entries[name] += uint64(floor.Between(topic.Start(partition), end))
		}
	}
	lags := []groupLag{}
	for _, group := range groups {
		lags = append(lags, lagOf(group, topics, entries, floor))
	}
	return lags, nil
}

func (v monitoring) topicsOf(groups []wire.GroupView) (map[string]*wire.TopicView, error) {
	topics := map[string]*wire.TopicView{}
	for _, group := range groups {
		for _, committedOffset := range group.CommittedOffsets {
			if len(topics) < shownTopics {
				topics[committedOffset.Topic] = new(wire.TopicView)
			}
		}
	}
	catalog, err := v.page(wire.CatalogRequest{Topics: slices.Collect(maps.Keys(topics))})
	if err != nil {
		return nil, err
	}
	for _, topic := range catalog.Topics {
		topics[topic.Name] = &topic
	}
	return topics, nil
}

// lagOf is given each topic's entries, so that its cost follows the group's offsets and not its topics' partitions.
func lagOf(group wire.GroupView, topics map[string]*wire.TopicView, entries map[string]uint64, floor wire.Floor) groupLag {
	row := groupLag{Name: group.Name, Topics: []string{}, unbegun: wire.Unbegun(group.CommittedOffsets, topics, floor)}
	lag, known := uint64(0), !group.Censored
	for _, committedOffset := range group.CommittedOffsets {
		topic, asked := topics[committedOffset.Topic]
		if !asked || topic.Denied {
			known = false
			continue
		}
		if behind, exists := topic.Lag(committedOffset, floor); exists {
			lag += behind
			stream, end := wire.PartitionStream(topic.Name, int(committedOffset.Partition)), uint64(topic.Ends[committedOffset.Partition])
			row.places = append(row.places, monitor.Place{Stream: stream, Position: end - behind, End: end})
			if len(row.Topics) == 0 || row.Topics[len(row.Topics)-1] != topic.Name {
				row.Topics, row.Unbegun = append(row.Topics, topic.Name), row.Unbegun+entries[topic.Name]
			}
			row.Unbegun -= uint64(floor.Between(topic.Start(int(committedOffset.Partition)), wire.Offset(end)))
		}
	}
	if known && len(row.places) > 0 {
		row.Lag = &lag
	}
	return row
}
