// Package traffic is the simulated cluster's clients. Each runs the production caller over the simulated network, and
// records what it sent and got back in one audit.History.
package traffic

import (
	"strconv"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/ledger"
	"tideline/internal/sim/network"
	"tideline/internal/sim/place"
	"tideline/internal/sim/timeline"
)

// Mix is how much traffic there is. The sizes and times are typical ones, around which each client draws its own.
type Mix struct {
	Writers, Readers   int
	Followers          int // Readers that follow the log from start to end.
	Streams            int
	Pause              time.Duration // Between one writer's bursts.
	Burst              int           // Appends in a burst.
	ValueBytes         int
	ConditionalPercent int
	ReadWindowBytes    int
	LongestReadBytes   int // A reader gives up a read that has brought it this much, unless this is 0.
	// Alike gives every append one size, so that a stale or misplaced block has a whole batch where another should be.
	Alike bool
	// Witnesses has the clients keep and show proofs of commits, as the Go client does. Kafka and HTTP clients cannot.
	Witnesses bool
	// Miser has the first follower grant one byte of credit at a time, so that it stops if any is lost on either side.
	Miser bool
	// Shipments adds a user who makes many short streams, comes back to old ones, and closes, deletes and lists them.
	Shipments bool
	// StripedReads makes even light reads spread over several nodes.
	StripedReads bool
	// HoarderStreams and HoarderIDs are the quota of the user Hoarder, who takes part only if they are set.
	HoarderStreams, HoarderIDs int64
	Load                       Load
}

// Setting is the world that clients live in.
type Setting struct {
	Timeline *timeline.Timeline
	Network  *network.Network
	// Ledger is for judging answers. No client acts on it, except that Kafka's take their list of brokers from it.
	Ledger   *ledger.Ledger
	Seed     uint64
	Machines place.Set // Every machine that there will ever be.
	Relays   place.Set // Clients are not told of these, and must find them.
	Gateways place.Set // Nor of these, which keep no log. Of these only the edge serves reads.
	// Delivered is told of each entry that a reader is given, so that it can be judged at that instant.
	Delivered func(stream string, key []byte)
}

// Timing counts some appends, and those of them that were saved within a limit.
type Timing struct {
	Limit         time.Duration
	Begun, Prompt int
}

// Traffic is all of the clients.
type Traffic struct {
	Setting
	History *audit.History
	// Saved is how many calls have been told that their append is saved, and LatestSaved when the last of those
	// appends began.
	Saved       int
	LatestSaved time.Duration
	// SavedEntries counts the entries of those appends, each once.
	SavedEntries int
	// Moves counts the appends that a client has sent to another node than its previous one.
	Moves int
	// Timing, while it is set, times the appends that begin.
	Timing *Timing

	mix       Mix
	streams   []string
	offsets   map[string]wire.Offset // Where clients last heard that each stream ends.
	end       wire.Index             // The end of the log, as far as acknowledgements show.
	paused    bool
	stopped   bool
	crashers  []func()
	ids       []string // The client IDs that appends have been saved under.
	writers   []*writer
	trimmer   *trimmer
	followers []*follower
	probe     *writer // One of probes.
	probes    struct{ usual, knowsRelays *writer }
	operator  *client
}

// Start sets the clients going.
func Start(setting Setting, mix Mix) *Traffic {
	t := &Traffic{
		Setting: setting, History: audit.NewHistory(setting.Seed, 0), mix: mix, offsets: map[string]wire.Offset{},
		LatestSaved: -1,
	}
	for number := range max(mix.Streams, 1) {
		t.streams = append(t.streams, "s"+strconv.Itoa(number))
	}
	t.probes.usual = t.newWriter(t.newClient("probe", 0), issued)
	t.probe = t.probes.usual
	t.operator = t.newClient("operator", 0)
	t.operator.window = max(t.operator.window, longReadWindowBytes)
	t.operator.restart("")
	for number := range mix.Writers {
		c := t.newClient("writer", number)
		c.buffer = c.window
		w := t.newWriter(c, identity((number+int(setting.Seed%3))%3))
		t.writers, t.crashers = append(t.writers, w), append(t.crashers, w.crash)
		w.rest()
	}
	t.startProducers()
	if mix.Shipments {
		t.startShipper()
	}
	if mix.HoarderStreams > 0 {
		t.startHoarder()
	}
	for number := range mix.Readers {
		r := t.newReader(t.newClient("reader", number))
		t.crashers = append(t.crashers, r.crash)
		r.rest()
	}
	for number := range mix.Followers {
		f := &follower{client: t.newClient("follower", number)}
		t.followers = append(t.followers, f)
		if f.random.OneIn(2) {
			f.replica = t.Servers().Nth(f.random.Below(t.Servers().Count()))
		}
		if t.Gateways.Has(place.Edge) && f.random.OneIn(2) {
			f.replica = place.SetOf(place.Edge)
		}
		f.window, f.stepwise = max(f.window, longReadWindowBytes), f.random.OneIn(3)
		if mix.Miser && number == 0 {
			f.window = 1
		}
		f.restart("")
		f.begin()
	}
	if mix.Readers > 0 {
		inquirer := t.newClient("inquirer", 1)
		inquirer.restart("")
		inquirer.inquire()
	}
	return t
}

// ProbeRelays has Probe use a client that was given the relays' addresses as well, or the usual one again.
func (t *Traffic) ProbeRelays(knowsRelays bool) {
	t.probe = t.probes.usual
	if !knowsRelays {
		return
	}
	if t.probes.knowsRelays == nil {
		c := t.newClient("probe", 2)
		c.moreSeeds = t.Relays | t.Gateways
		t.probes.knowsRelays = t.newWriter(c, issued)
	}
	t.probe = t.probes.knowsRelays
}

// Pause keeps the clients from starting anything new, or lets them.
func (t *Traffic) Pause(paused bool) { t.paused = paused || t.stopped }

// Paused reports whether clients should start nothing new.
func (t *Traffic) Paused() bool { return t.paused }

// Stopped reports whether the history has ended.
func (t *Traffic) Stopped() bool { return t.stopped }

// Stop ends the history. Only the probe goes on, unrecorded.
func (t *Traffic) Stop() { t.paused, t.stopped = true, true }

// Crash kills a client, which starts again at once.
func (t *Traffic) Crash(number int) {
	if len(t.crashers) > 0 && !t.stopped {
		t.crashers[number%len(t.crashers)]()
	}
}

// stream picks low numbers more often, so that some streams are busy and some rare.
func (t *Traffic) stream(random *chance.Stream) string {
	return t.streams[random.Below(random.Below(len(t.streams))+1)]
}

func (t *Traffic) now() time.Duration { return t.Timeline.Now() }

// Servers are all the places that may answer a read.
func (s Setting) Servers() place.Set { return s.Machines | s.Relays }
