package hardware

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"time"

	"tideline/internal/input"
)

// Profile describes a set of machines. docs/sizing.md explains each key. A rate of zero is no limit.
type Profile struct {
	About     string           `toml:"about"`
	Machines  MachineProfile   `toml:"machines"`
	Network   NetworkProfile   `toml:"network"`
	Disk      DiskProfile      `toml:"disk"`
	Archive   ArchiveProfile   `toml:"archive"`
	Processor ProcessorProfile `toml:"processor"`
	Host      HostProfile      `toml:"host"`
}

// MachineProfile says what machines there are. Each kind is dealt out over the sites in turn.
type MachineProfile struct {
	Sites        int `toml:"sites"`
	VoterCores   int `toml:"voter_cores"`
	RelayCores   int `toml:"relay_cores"`
	LoadMachines int `toml:"load_machines"`
	LoadCores    int `toml:"load_cores"`
}

// NetworkProfile is the same for every machine.
type NetworkProfile struct {
	RoundTripMS     float64 `toml:"round_trip_ms"`
	SiteRoundTripMS float64 `toml:"site_round_trip_ms"`
	JitterMS        float64 `toml:"jitter_ms"` // The mean of an exponential delay, each way.
	LossPercent     float64 `toml:"loss_percent"`
	MTU             int     `toml:"mtu"`

	ConnectionMBPerS float64 `toml:"connection_mb_s"`
	WindowKiB        int     `toml:"window_kib"`

	LinkMBPerS  float64 `toml:"link_mb_s"`  // Of a machine, each way.
	StackMBPerS float64 `toml:"stack_mb_s"` // Of a machine, in and out together.
	PacketUS    float64 `toml:"packet_us"`  // The stack's time for each segment, whatever its size.
	BufferMS    float64 `toml:"buffer_ms"`  // How long a machine's queue grows before connections back off.
}

// DiskProfile is the disk of a voter or a relay.
type DiskProfile struct {
	SyncMS      float64 `toml:"sync_ms"`
	OperationMS float64 `toml:"operation_ms"` // For anything but a sync.
	JitterMS    float64 `toml:"jitter_ms"`    // The mean of an exponential delay, for each sync.
	MBPerS      float64 `toml:"mb_s"`
}

// ArchiveProfile is an object store, reached over the network. With no rate, the cluster has none.
type ArchiveProfile struct {
	RequestMS float64 `toml:"request_ms"`
	MBPerS    float64 `toml:"mb_s"` // Of one request.
}

// ProcessorProfile is what the program's work costs on one core.
type ProcessorProfile struct {
	// The replica's one thread.
	WakeUS       float64 `toml:"wake_us"`        // The delay before a sleeping thread runs.
	TurnPeriodUS float64 `toml:"turn_period_us"` // The least time between its turns while clients keep it busy.
	TurnUS       float64 `toml:"turn_us"`
	MessageUS    float64 `toml:"message_us"`  // For each event in and each message out.
	OrderUS      float64 `toml:"order_us"`    // For each append, on the leader.
	ApplyUS      float64 `toml:"apply_us"`    // For each append, on every node.
	DeliveryUS   float64 `toml:"delivery_us"` // For each KiB given to a reader.
	ThreadMBPerS float64 `toml:"thread_mb_s"` // For the bytes of messages that it takes in.

	// The other cores.
	SocketUS     float64 `toml:"socket_us"` // For each segment sent or received.
	SocketMBPerS float64 `toml:"socket_mb_s"`
	JobUS        float64 `toml:"job_us"` // For each operation on the disk or the archive.
	JobMBPerS    float64 `toml:"job_mb_s"`
}

// HostProfile is what the hosts of virtual machines take for their other tenants.
type HostProfile struct {
	// The machines of each kind lose shares of their time that are spread evenly between these.
	LeastStealPercent float64 `toml:"least_steal_percent"`
	MostStealPercent  float64 `toml:"most_steal_percent"`
	StallMS           float64 `toml:"stall_ms"` // The mean length of one theft.
}

func (n *NetworkProfile) windowBytes() int      { return n.WindowKiB << 10 }
func (n *NetworkProfile) buffer() time.Duration { return Milliseconds(n.BufferMS) }
func (n *NetworkProfile) packets(bytes int) int { return (bytes + n.MTU - 1) / n.MTU }

// Amend changes the keys that the text sets, and keeps the rest.
func (p *Profile) Amend(text []byte) error {
	if err := input.DecodeTOML(text, p); err != nil {
		return fmt.Errorf("%w: docs/sizing.md lists the keys", err)
	}
	return nil
}

// Check says what is wrong with the profile, if anything.
func (p *Profile) Check() error {
	if key := firstBadNumber(reflect.ValueOf(*p)); key != "" {
		return fmt.Errorf("%s must be a number from 0 to a billion", key)
	}
	machines, network, host := p.Machines, p.Network, p.Host
	switch {
	case min(machines.Sites, machines.VoterCores, machines.RelayCores, machines.LoadMachines, machines.LoadCores) < 1:
		return errors.New("every key of [machines] must be at least 1")
	case network.MTU < 576 || network.MTU > SegmentBytes:
		return fmt.Errorf("network.mtu must be from 576 to %d", SegmentBytes)
	case network.windowBytes() < 2*network.MTU:
		return errors.New("network.window_kib must hold at least two packets")
	case network.LinkMBPerS == 0 || network.RoundTripMS == 0 || p.Processor.TurnUS < 0.01:
		return errors.New("network.link_mb_s, network.round_trip_ms and processor.turn_us must be above 0")
	case network.LossPercent >= 100:
		return errors.New("network.loss_percent must be under 100")
	case host.LeastStealPercent > host.MostStealPercent || host.MostStealPercent >= 100:
		return errors.New("[host] needs least_steal_percent <= most_steal_percent < 100")
	case host.MostStealPercent > 0 && host.StallMS < 0.01:
		return errors.New("a host that steals time needs a stall_ms of at least 0.01")
	}
	return nil
}

// firstBadNumber returns the key of a number in the table that is negative, huge or not a number, or else "".
func firstBadNumber(table reflect.Value) string {
	for i := range table.NumField() {
		field := table.Field(i)
		key := table.Type().Field(i).Tag.Get("toml")
		switch field.Kind() {
		case reflect.Struct:
			if inner := firstBadNumber(field); inner != "" {
				return key + "." + inner
			}
		case reflect.Int, reflect.Float64:
			number := field.Convert(reflect.TypeFor[float64]()).Float()
			if math.IsNaN(number) || number < 0 || number > 1e9 {
				return key
			}
		}
	}
	return ""
}
