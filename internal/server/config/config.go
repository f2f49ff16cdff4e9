// Package config is the file that describes one replica or relay. docs/configuration.md explains each key.
package config

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"time"

	"tideline/internal/core/base/timing"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
)

// Config is one replica's configuration file.
type Config struct {
	Cluster wire.ClusterID `toml:"cluster"`
	Member
	// Bind is the host to listen on, where that is not the one that others dial.
	Bind    string `toml:"bind,omitempty"`
	DataDir string `toml:"data_dir"`
	// PIDFile lets a script find the process. It is unset because systemd needs none. Set it if your supervisor does.
	PIDFile string `toml:"pid_file,omitempty"`
	// AnchorFile belongs on a device that is never restored together with DataDir. Package anchor has the default.
	AnchorFile string `toml:"anchor_file,omitempty"`
	// OneDevice lets a replica start although a snapshot of its data's device would roll back its anchor too. It is unset because that
	// hides the rollback. Set it on a host with one disk. See journal/bugs/recovery/C9-an-anchor-on-the-datas-device.md.
	OneDevice bool `toml:"one_device,omitempty"`
	// AnchorApart refuses such an anchor even on loopback. It is unset so that trials start. Set it behind a tunnel or a sidecar.
	AnchorApart bool `toml:"anchor_apart,omitempty"`
	// Dir is the directory that the configuration was loaded from, if any.
	Dir string `toml:"-"`
	// Release is the number of the program that runs the node, if that has one.
	Release string `toml:"-"`

	// Zone is where the node stands. With zones the log enters each once, and readers stay in their own. It is unset because only
	// the operator knows it. Set it on every node of a cluster that spans zones or regions. See journal/decisions/reads/zones.md.
	Zone string `toml:"zone,omitempty"`
	// LeaderZones are where the leader should be, the best first. That saves the writers there a hop. It is unset because each
	// return is a handover. Set it, on every voter, if most writers are in one zone. See journal/decisions/reads/zones.md.
	LeaderZones []string `toml:"leader_zones,omitempty"`
	// Follow is the source that a relay prefers. Unset, the relay chooses, which needs no upkeep. Set it where links differ in
	// ways that zones do not tell. See journal/decisions/reads/relays.md.
	Follow wire.NodeID `toml:"follow,omitempty"`

	// ProofKeyGeneration is raised, on every replica, to replace the key of the proofs that clients and relays hold.
	ProofKeyGeneration uint32 `toml:"proof_key_generation,omitempty"`
	// RoundTripMS is the least round trip that the timers allow for. Elections measure it too, and follow a longer one.
	// At 0 they suit one data centre, where a larger value only slows a failover. Set it between distant sites. Its gain over
	// the measured round trip alone was not measured, and no journal entry covers the key: see docs/leadership.md.
	RoundTripMS int64 `toml:"round_trip_ms,omitempty"`
	// RetainMB bounds the disk, and lets files be reused: in a trial a sync's p99 was 0.8 to 2.5 ms on used blocks in ten
	// runs of eleven, and 2.4 to 120 ms on new ones, though a second VM showed no gain. It is off because it needs an archive
	// or DeleteOld. Set it if the log will outgrow the disk. See journal/decisions/storage/used-blocks.md and journal/decisions/storage/full-disk.md.
	RetainMB int64 `toml:"retain_mb"`
	// DeleteOld bounds the disk without an archive. It is off because it destroys acknowledged entries. Turn it on, on every
	// voter, if nobody needs those beyond RetainMB. See journal/bugs/removal/L3-deletion-needs-consent.md.
	DeleteOld bool `toml:"delete_old"`
	// RetainHours is the least age of what DeleteOld gives up. Unset, it is 24 if there are users, and otherwise 0.
	RetainHours *int64 `toml:"retain_hours,omitempty"`
	SegmentMB   int64  `toml:"segment_mb,omitempty"`
	DirectIO    bool   `toml:"direct_io"`
	// SegmentSeconds is how long an entry may wait before its segment is sealed for the archive. 0 is the default.
	SegmentSeconds int64 `toml:"segment_seconds,omitempty"`
	// ArchiveRetainMB and ArchiveRetainHours bound the archive, which otherwise grows by 13 TB a day at Harrowgate's load. They are off
	// because they destroy acknowledged entries. Set them on every voter if nobody needs older ones. See journal/decisions/archive/archive-retention.md.
	ArchiveRetainMB    int64 `toml:"archive_retain_mb,omitempty"`
	ArchiveRetainHours int64 `toml:"archive_retain_hours,omitempty"`
	// FillMBS is the MiB a second at which a replica fills in older log. 0 is 200, and three times the live rate.
	FillMBS int64 `toml:"fill_mb_s,omitempty"`
	// Prewarm writes out the first segments while a new log is idle, so that its first load meets used blocks: see RetainMB
	// for the figures. Its own gain was not measured apart. It is off because it writes gigabytes, 7 GB for `tideline dev`.
	// Turn it on for a server with RetainMB, as `tideline init` does. See journal/decisions/storage/used-blocks.md.
	Prewarm      bool `toml:"prewarm"`
	CreateTopics bool `toml:"create_topics"`
	// TopicPartitions is how many partitions a Kafka topic gets by default. Zero means one.
	TopicPartitions int `toml:"topic_partitions,omitempty"`
	// StrictRecovery waits where a machine that was restored from an image could lose acknowledged entries. Turned off, a majority
	// resumes by itself 1.2 s after a power cut, though a voter is away. Do that, on every replica, only if no machine is ever
	// restored: 43 of 6,000 simulated runs lost entries so. See journal/decisions/recovery/strict-by-default.md.
	StrictRecovery bool `toml:"strict_recovery" comment:"false is your standing word that no machine is ever restored from an image."`
	// HasOldDefault says that the file turns StrictRecovery off only because an earlier release wrote it so. See old_default.go.
	HasOldDefault bool `toml:"-"`

	// Insecure allows a replica without Security to listen beyond loopback.
	// That saves making certificates, and the cost of TLS: about a fifth more processor time, on the former write path. It
	// is off because whoever reaches a port can then ruin the log. Turn it on only in a closed network for tests. No journal
	// entry is about the key; journal/measurements/measurements-before-proxies.md has the figure.
	Insecure bool `toml:"insecure,omitempty"`
	// HTTPHosts are more names by which HTTP clients may call a replica without Security. There are none by default, since
	// each is a name that DNS rebinding could use. List a load balancer's. See journal/bugs/security/12-open-host-and-modes.md.
	HTTPHosts []string `toml:"http_hosts,omitempty"`
	// Security gives TLS, logins, rights and quotas for each user. It is off because it needs certificates and users. Turn it
	// on beyond loopback, as `tideline init` does. See journal/decisions/security/security.md.
	Security *Security `toml:"security,omitempty"`
	// Listeners are more ports for clients. There are none, since only the operator knows other networks. Add one for clients that
	// reach the nodes by other names, or log in by certificate. See journal/decisions/security/listeners.md.
	Listeners []Listener `toml:"listeners,omitempty"`
	Limits    Limits     `toml:"limits"`
	Quotas    Quotas     `toml:"quotas,omitempty"`

	// Archive keeps dropped segments readable, and lets a cluster that has lost every disk be restored. It is off because it
	// needs storage that all replicas share. Set it in production, on another device than the log's. See
	// journal/decisions/archive/disaster-recovery.md, and journal/decisions/storage/used-blocks.md for the cost of sharing a device.
	Archive Archive `toml:"archive,omitempty"`
	Testing Testing `toml:"testing,omitempty"`
	// Members are the founders, for the found command. Afterwards they are only where to start looking for the cluster.
	Members []Member `toml:"members"`
}

// Member is a replica and the addresses, as host:port, at which others find it.
type Member struct {
	ID   wire.NodeID `toml:"id"`
	Addr string      `toml:"addr"`
	Peer string      `toml:"peer"`
	// Kafka opens the door for Kafka's clients. It is off because it needs a port, and that protocol carries only some of the
	// promises. Set it on every replica if you have such clients. See journal/decisions/kafka/kafka-door.md.
	Kafka string `toml:"kafka,omitempty"`
	// HTTP opens the HTTP door, the metrics and the live page. It is off because it needs a port. Set it for HTTP clients,
	// and on any replica that you monitor. See journal/decisions/clients/http-door.md and journal/decisions/operating/seeing-it.md.
	HTTP string `toml:"http,omitempty"`
}

// Archive is where old segments go: a directory that all replicas share, a bucket, or nowhere.
type Archive struct {
	Dir string `toml:"dir,omitempty"`
	S3  *S3    `toml:"s3,omitempty"`
}

// S3 is a bucket in any S3-compatible store.
type S3 struct {
	Endpoint string `toml:"endpoint"` // An http or https URL.
	Region   string `toml:"region,omitempty"`
	Bucket   string `toml:"bucket"`
	Prefix   string `toml:"prefix,omitempty"`
	// Addressing, if empty, is VirtualHosted for Amazon, Google and Alibaba, and PathStyle for any other store.
	Addressing Addressing `toml:"addressing,omitempty"`
	// Without keys, credentials come from the environment, the AWS credentials file or the machine's role.
	AccessKey string `toml:"access_key,omitempty"`
	SecretKey string `toml:"secret_key,omitempty"`
}

// Addressing is where a request names its bucket.
type Addressing string

// The bucket is either the path's first part, or the host's.
const (
	PathStyle     Addressing = "path"
	VirtualHosted Addressing = "virtual"
)

// Testing holds what has no place in production.
type Testing struct {
	// FaultAddr is a loopback address at which anyone may cut the replica off or break its disk.
	// That is why it is off. Set it only in a test or a benchmark that makes faults, which then needs no root.
	FaultAddr string `toml:"fault_addr,omitempty"`
	// SlowNetwork lets those faults slow the network too. Every connection then has goroutines in place of a poller.
	// That costs speed, so turn it on only in a test of slow links.
	SlowNetwork bool `toml:"slow_network,omitempty"`
	// VMClockFile is read in place of the hypervisor's device, so that a test can signal a revert.
	VMClockFile string `toml:"vmclock_file,omitempty"`
	// ScrubPauseMS replaces the 100 ms between the scrubber's reads, and so shortens its 50 s of rest. It is unset because a
	// faster scrub takes more of the disks. Set it in a test that waits for a scrub. See journal/decisions/testing/one-queue.md.
	ScrubPauseMS uint16 `toml:"scrub_pause_ms,omitempty"`
	// SyncMS makes every sync of the data and the anchor end that much later, so that a benchmark on tmpfs has the syncs of a
	// real disk and none of its host's throttling. It only costs time, so set it for nothing else.
	SyncMS uint16 `toml:"sync_ms,omitempty"`
	// InProcess says that the replica runs inside another program, which therefore cannot be started again as its watchdog.
	InProcess bool `toml:"-"`
}

const (
	mebibyte         = 1 << 20
	largestSegmentMB = 1024
	// The default leaves ten seconds for the upload, so that the archive lags by under 30.
	usualSegmentSeconds, largestSegmentSeconds = 20, 365 * 86400
	largestFillMBS                             = 100_000
	largestRetainMB                            = 1 << 40
)

// Default is a configuration in which only the keys that have no default are missing.
func Default() Config {
	return Config{StrictRecovery: true, DirectIO: true, CreateTopics: true, Limits: Limits{Connections: 20_000, IdleSeconds: 600}}
}

// The ID of a cluster that starts from a seed begins with these four digits. That is how the found command knows to
// refuse an operator who has left the seed out, and would otherwise found the cluster with an empty log.
const seededPrefix, prefixShift = 0x5eed, 48

// NewClusterID draws the ID of a new history.
func NewClusterID() (id wire.ClusterID) {
	for id == 0 || IsSeeded(id) {
		var random [8]byte
		rand.Read(random[:])
		id = wire.ClusterID(binary.LittleEndian.Uint64(random[:]))
	}
	return id
}

// NewSeededID draws the ID of a history that carries on from a dead one.
// What carries on from a rehearsal is one too, since it has the live cluster's history as well.
func NewSeededID(dead wire.ClusterID) (id wire.ClusterID) {
	if dead.IsRehearsal() {
		return NewRehearsalID()
	}
	for id == 0 || id.IsRehearsal() {
		id = seededPrefix<<prefixShift | NewClusterID()%(1<<prefixShift)
	}
	return id
}

// NewRehearsalID draws the ID of a copy of a cluster that lives on.
func NewRehearsalID() wire.ClusterID { return wire.RehearsalPrefix | NewClusterID()%(1<<32) }

// IsSuccessor reports whether an ID has the form of one that takes a dead cluster's place.
func IsSuccessor(id wire.ClusterID) bool { return IsSeeded(id) && !id.IsRehearsal() }

// IsSeeded reports whether the ID has the form of NewSeededID's.
func IsSeeded(id wire.ClusterID) bool { return id>>prefixShift == seededPrefix }

// Wire is the member as the protocol describes it.
func (m Member) Wire() wire.Member {
	return wire.Member{ID: m.ID, Addr: m.Addr, Peer: m.Peer, Kafka: m.Kafka, HTTP: m.HTTP}
}

// WireMembers is Members as the protocol describes them.
func (c Config) WireMembers() []wire.Member {
	members := make([]wire.Member, len(c.Members))
	for i, member := range c.Members {
		members[i] = member.Wire()
	}
	return members
}

// Listening is where to listen so as to be found at the address.
func (c Config) Listening(address string) string {
	if _, port, err := net.SplitHostPort(address); err == nil && c.Bind != "" {
		return net.JoinHostPort(c.Bind, port)
	}
	return address
}

// Replica is the part of the configuration that the pure core needs.
func (c Config) Replica() replica.Config {
	config := replica.Config{
		Cluster:            c.Cluster,
		Node:               c.ID,
		Self:               c.Wire(),
		Follow:             c.Follow,
		LeaderZones:        c.LeaderZones,
		Zone:               c.Zone,
		StrictRecovery:     c.StrictRecovery,
		ProofKeyGeneration: c.ProofKeyGeneration,
		HasArchive:         c.Archive != Archive{},
		RetainBytes:        c.RetainMB * mebibyte,
		Format:             c.Prewarm && !c.ID.IsGateway(),
		DeleteOld:          c.DeleteOld,
		ArchiveBytes:       c.ArchiveRetainMB << 20,
		ArchiveAge:         time.Duration(c.ArchiveRetainHours) * time.Hour,
		FillRate:           c.FillMBS << 20,
		Quotas:             c.Quotas.resolve(),
		Limits:             replica.DefaultLimits(),
		Timing:             replica.DefaultTiming(),
	}
	if c.Archive.S3 != nil { // A directory finishes no upload for a process that has died.
		config.Timing.LateUpload = ArchivePatience
	}
	config.Timing.Timers = timing.For(time.Duration(c.RoundTripMS) * time.Millisecond)
	config.Timing.ScrubPause = cmp.Or(time.Duration(c.Testing.ScrubPauseMS)*time.Millisecond, config.Timing.ScrubPause)
	config.KeepsYoung = c.Security != nil || c.RetainHours != nil
	if c.RetainHours != nil {
		config.Timing.LeastAge = time.Duration(*c.RetainHours) * time.Hour
	}
	for _, member := range c.Members {
		if member.ID != c.ID {
			config.Seeds = append(config.Seeds, member.ID)
		}
	}
	if config.HasArchive {
		config.SealAfter = time.Duration(cmp.Or(c.SegmentSeconds, usualSegmentSeconds)) * time.Second
	}
	switch {
	case c.SegmentMB > 0:
		config.Limits.SegmentBytes = int(c.SegmentMB * mebibyte)
	case c.RetainMB > 0:
		// Segments are dropped whole, so they must be small beside what is kept.
		config.Limits.SegmentBytes = int(min(max(c.RetainMB/8, 1)*mebibyte, int64(config.Limits.SegmentBytes)))
	}
	return config
}

// Check says what is wrong with the configuration, if anything.
func (c Config) Check() error {
	switch {
	case c.Cluster == 0:
		return fmt.Errorf("the key cluster is missing: give every replica of a new cluster the same random ID, such as %q",
			NewClusterID())
	case c.DataDir == "":
		return errors.New("the key data_dir is missing")
	case c.Follow != 0 && (!c.ID.IsRelay() || c.Follow >= c.ID):
		return fmt.Errorf("follow is for a relay, whose id is from %d, and names a replica or a relay with a lower id",
			wire.FirstRelay)
	case len(c.Zone) > wire.MaxZoneBytes:
		return fmt.Errorf("the name of a zone has at most %d bytes", wire.MaxZoneBytes)
	case len(c.LeaderZones) > 0 && c.Zone == "":
		return errors.New("leader_zones needs the key zone, on every voter")
	case c.ID.IsGateway() && c.Kafka != "":
		return fmt.Errorf("an id from %d makes this a gateway or an edge, which keeps no log and so cannot answer Kafka's clients: "+
			"remove the key kafka, or give a relay an id from %d", wire.FirstGateway, wire.FirstRelay)
	case c.RoundTripMS < 0 || c.RoundTripMS > timing.MaxRoundTrip.Milliseconds():
		return fmt.Errorf("round_trip_ms is from 0 to %d, not %d", timing.MaxRoundTrip.Milliseconds(), c.RoundTripMS)
	case c.RetainMB < 0 || c.RetainMB > largestRetainMB:
		return fmt.Errorf("retain_mb cannot be %d: use 0 to keep everything", c.RetainMB)
	case c.SegmentSeconds < 0 || c.SegmentSeconds > largestSegmentSeconds:
		return fmt.Errorf("segment_seconds is from 1 to %d, not %d", largestSegmentSeconds, c.SegmentSeconds)
	case c.ArchiveRetainMB < 0 || c.ArchiveRetainMB > largestRetainMB || c.ArchiveRetainHours < 0 || c.ArchiveRetainHours > 1e6:
		return fmt.Errorf("archive_retain_mb is from 1 to %d, and archive_retain_hours from 1 to 1000000", int64(largestRetainMB))
	case c.ArchiveRetainMB+c.ArchiveRetainHours > 0 && c.Archive == Archive{}:
		return errors.New("archive_retain_mb and archive_retain_hours need an [archive]")
	case c.ArchiveRetainMB > 0 && c.ArchiveRetainMB < c.RetainMB:
		return errors.New("archive_retain_mb cannot be below retain_mb, since what leaves the archive leaves the disks too")
	case c.FillMBS < 0 || c.FillMBS > largestFillMBS:
		return fmt.Errorf("fill_mb_s is from 1 to %d, not %d", largestFillMBS, c.FillMBS)
	case c.SegmentMB < 0 || c.SegmentMB > largestSegmentMB:
		return fmt.Errorf("segment_mb is from 1 to %d, not %d", largestSegmentMB, c.SegmentMB)
	case c.TopicPartitions < 0 || c.TopicPartitions > wire.MaxPartitions:
		return fmt.Errorf("topic_partitions is from 1 to %d, not %d", wire.MaxPartitions, c.TopicPartitions)
	case c.RetainHours != nil && (!c.DeleteOld || *c.RetainHours < 0 || *c.RetainHours > 1e6):
		return errors.New("retain_hours goes with delete_old, and is from 0 to 1000000")
	case c.DeleteOld && c.RetainMB == 0:
		return errors.New("delete_old needs retain_mb, to say what is old")
	case c.RetainMB > 0 && !c.DeleteOld && c.Archive == Archive{}:
		return errors.New("retain_mb needs an [archive] to move older entries to, or delete_old = true to lose them")
	}
	return errors.Join(c.Member.check(), c.checkMembers(), c.Archive.check(), c.Testing.check(),
		c.checkSecurity(), c.checkListeners(), c.Limits.check(), c.Quotas.check())
}

func (c Config) checkMembers() error {
	if len(c.Members) == 0 || len(c.Members) > wire.MaxMembers {
		return fmt.Errorf("list from 1 to %d replicas as [[members]], not %d", wire.MaxMembers, len(c.Members))
	}
	for i, member := range c.Members {
		if err := member.check(); err != nil {
			return fmt.Errorf("[[members]] number %d: %w", i+1, err)
		}
		if member.ID.IsRelay() {
			return fmt.Errorf("[[members]] number %d has a relay's id: list only replicas", i+1)
		}
		if member.ID == c.ID && member != c.Member {
			return fmt.Errorf("[[members]] gives replica %d other addresses than the top of the file does", c.ID)
		}
		for _, earlier := range c.Members[:i] {
			if earlier.ID == member.ID || earlier.Addr == member.Addr || earlier.Peer == member.Peer {
				return fmt.Errorf("[[members]] number %d repeats the id or an address of replica %d", i+1, earlier.ID)
			}
		}
	}
	return nil
}

func (m Member) check() error {
	if m.ID == 0 {
		return errors.New("the key id is missing: replicas are numbered from 1")
	}
	problems := []error{checkAddress("addr", m.Addr), checkAddress("peer", m.Peer)}
	if m.Kafka != "" {
		problems = append(problems, checkAddress("kafka", m.Kafka))
	}
	if m.HTTP != "" {
		problems = append(problems, checkAddress("http", m.HTTP))
	}
	return errors.Join(problems...)
}

func checkAddress(key, address string) error {
	host, port, err := net.SplitHostPort(address)
	number, portErr := strconv.ParseUint(port, 10, 16)
	if err != nil || portErr != nil || number == 0 {
		return fmt.Errorf("the key %s needs a host:port, not %q", key, address)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("%s = %q must be an address that others can dial: use bind to listen more widely", key, address)
	}
	return nil
}

func (a Archive) check() error {
	switch {
	case a.S3 == nil:
		return nil
	case a.Dir != "":
		return errors.New("the archive is either archive.dir or [archive.s3], not both")
	case a.S3.Endpoint == "" || a.S3.Bucket == "":
		return errors.New("[archive.s3] needs an endpoint and a bucket")
	case (a.S3.AccessKey == "") != (a.S3.SecretKey == ""):
		return errors.New("[archive.s3] needs both access_key and secret_key, or neither")
	case a.S3.Addressing != "" && a.S3.Addressing != PathStyle && a.S3.Addressing != VirtualHosted:
		return fmt.Errorf("archive.s3.addressing is %q or %q, not %q", PathStyle, VirtualHosted, a.S3.Addressing)
	}
	return nil
}

// SyncDelay is SyncMS.
func (t Testing) SyncDelay() time.Duration { return time.Duration(t.SyncMS) * time.Millisecond }

func (t Testing) check() error {
	if t.FaultAddr == "" {
		return nil
	}
	if address, err := netip.ParseAddrPort(t.FaultAddr); err != nil || !address.Addr().IsLoopback() {
		return fmt.Errorf("testing.fault_addr must be a loopback address and port, not %q", t.FaultAddr)
	}
	return nil
}

// ArchivePatience is how long a call to the archive may go without progress.
const ArchivePatience = 15 * time.Second
