package web

import "tideline/internal/core/wire"

// statusReply is one replica's view of itself and of the cluster.
type statusReply struct {
	Cluster  wire.ClusterID `json:"cluster"`
	ID       wire.NodeID    `json:"id"`
	Role     string         `json:"role"`
	Standing string         `json:"standing"`
	Term     wire.Term      `json:"term"`
	Leader   wire.NodeID    `json:"leader"`
	Members  []member       `json:"members"`
	Relays   []member       `json:"relays"`
	Source   wire.NodeID    `json:"source"`
	Zone     string         `json:"zone,omitempty"`

	Release      string      `json:"release"`
	Format       wire.Format `json:"format"`
	NewestFormat wire.Format `json:"newest_format"`

	Entries      wire.Index   `json:"entries"`
	Streams      uint64       `json:"streams"`
	Clients      uint64       `json:"clients"`
	MissingBytes uint64       `json:"missing_bytes"`
	FirstLocal   wire.Segment `json:"first_local_segment"`
	Archived     wire.Segment `json:"archived_segments"`
	DiskFull     bool         `json:"disk_full"`
	DiskRationed bool         `json:"disk_rationed"`
	Unconfirmed  uint64       `json:"unconfirmed_resumes"`

	Archive archiveReply `json:"archive"`
	Room    *roomReply   `json:"room,omitempty"`

	Absent  []wire.NodeID `json:"absent_voters,omitempty"`
	Waiting *waitReply    `json:"waiting,omitempty"`
}

type roomReply struct {
	FreeBytes    uint64 `json:"free_bytes"`
	LastsSeconds uint64 `json:"lasts_seconds,omitempty"`
	IsLow        bool   `json:"low"`
}

func roomOf(room wire.DiskRoom) *roomReply {
	if !room.IsMeasured {
		return nil
	}
	return &roomReply{room.FreeBytes, room.LastsSeconds, room.IsLow}
}

type archiveReply struct {
	Stall      string         `json:"stall,omitempty"`
	LagSeconds *uint64        `json:"lag_seconds"`
	Segments   uint64         `json:"segments"`
	Unscrubbed uint64         `json:"unscrubbed_segments"`
	Damaged    []wire.Segment `json:"damaged_segments"`
}

func archiveOf(s *wire.Status) archiveReply {
	a := &s.Archive
	reply := archiveReply{
		Stall: a.Stall, Segments: uint64(wire.Sweep{Next: a.Deleted, To: s.Archived}.Left()),
		Unscrubbed: uint64(a.Scrub.Unpatrolled()), Damaged: []wire.Segment{},
	}
	if a.LagIsKnown {
		reply.LagSeconds = &a.LagSeconds
	}
	for _, span := range a.Scrub.Damaged {
		reply.Damaged = append(reply.Damaged, span.From.Segment())
	}
	return reply
}

type waitReply struct {
	Cause     string        `json:"cause"`
	For       []wire.NodeID `json:"for"`
	Resumable bool          `json:"resumable"`
	Detail    string        `json:"detail"`
}

func waitOf(wait wire.Wait) *waitReply {
	if wait.Cause == wire.NotWaiting {
		return nil
	}
	return &waitReply{wait.Cause.String(), append([]wire.NodeID{}, wait.For...), wait.Cause.Resumable(), wait.String()}
}

type member struct {
	ID    wire.NodeID `json:"id"`
	Addr  string      `json:"addr"`
	Kafka string      `json:"kafka"`
	HTTP  string      `json:"http"`
	Voter bool        `json:"voter"`
}

func (v *visit) ownStatus() (*wire.Status, error) {
	return ask[*wire.Status](v, &wire.StatusRequest{ID: 1})
}

func (v *visit) status() error {
	if err := v.understood(); err != nil {
		return err
	}
	s, err := v.ownStatus()
	if err != nil {
		return err
	}
	told := *s // The live page calls the other nodes itself, so the session leaves their own addresses.
	told.Members, told.Relays = v.listener().Members(s.Members), v.listener().Members(s.Relays)
	return v.reply(statusOf(&told))
}

func statusOf(s *wire.Status) *statusReply {
	return &statusReply{
		Cluster: s.Cluster, ID: s.Node, Role: s.Role.String(), Standing: s.Standing.String(), Term: s.Term,
		Leader: s.Leader, Members: membersOf(s.Members), Relays: membersOf(s.Relays), Source: s.Source, Zone: s.Zone,
		Release: s.Release.Name, Format: s.Format, NewestFormat: s.Release.Newest,
		Entries: s.Entries, Streams: s.Streams, Clients: s.Clients,
		MissingBytes: s.MissingBytes, FirstLocal: s.FirstLocal, Archived: s.Archived, DiskFull: s.DiskFull, DiskRationed: s.DiskRationed,
		Unconfirmed: s.Unconfirmed, Absent: s.Absent, Waiting: waitOf(s.Wait), Archive: archiveOf(s), Room: roomOf(s.Room),
	}
}

func membersOf(described []wire.Member) []member {
	members := []member{}
	for _, m := range described {
		members = append(members, member{m.ID, m.Addr, m.Kafka, m.HTTP, !m.Learner && !m.ID.IsRelay()})
	}
	return members
}
