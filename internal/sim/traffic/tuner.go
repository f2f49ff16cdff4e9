package traffic

import (
	"fmt"
	"strconv"

	"tideline/internal/core/base/compression"
	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/ledger"
	"tideline/internal/sim/machine"
)

// tuner is a user who changes the cluster's defaults and topics' rules for dates, and sends the trimmed topic the records that test
// those: dated ones, and ones of over wire.MaxEntryBytes. The ledger judges what is saved, and the trimmer removes it.
type tuner struct {
	*client
	stamped []string // Other users' topics, whose records the leader may date.
	large   int      // How many such records it has sent.
}

// StartTuner sets its client going. The trimmer must have been started.
func (t *Traffic) StartTuner(stamped ...string) {
	u := &tuner{client: t.newClient("tuner", 0), stamped: stamped}
	u.restart("")
	repeat(u.client, 12, u.tune)
	repeat(u.client, 6, u.write)
}

func (u *tuner) tune(then func()) {
	request := &wire.TopicRequest{Action: wire.ChangeSettings, Name: chance.Pick(u.random, ledger.TrimmedTopic, wire.TopicDefaults)}
	draw := func(name string, values ...string) {
		if change := (wire.SettingChange{Setting: wire.Setting{Name: name, Value: chance.Pick(u.random, values...)}}); u.random.OneIn(4) {
			request.Changes = append(request.Changes, wire.SettingChange{Op: wire.ResetValue, Setting: wire.Setting{Name: name}})
		} else if u.random.OneIn(2) {
			request.Changes = append(request.Changes, change)
		}
	}
	if u.random.OneIn(4) {
		request.Name = chance.Pick(u.random, u.stamped...)
	} else { // As defaults these take nothing from the other users, whose topics are not compacted and whose records are small.
		draw("max.message.bytes", "1000000", strconv.Itoa(wire.MaxAppendBytes), "10485760")
		draw("delete.retention.ms", "0", "2000")
		draw("max.compaction.lag.ms", "3000", "5000")
		draw("min.compaction.lag.ms", "0", "2500")
	}
	if request.Name != wire.TopicDefaults {
		draw("message.timestamp.type", "CreateTime", "LogAppendTime", "LogAppendTime")
	}
	if request.Name == ledger.TrimmedTopic {
		draw("message.timestamp.after.max.ms", "0", "5000")
		draw("message.timestamp.before.max.ms", "5000", "60000")
	}
	u.submit(&caller.Call{Request: request, Timeout: u.timeout()}, handlers{done: func(*caller.Outcome) { then() }})
}

// write compresses a large record, since the simulated disks and links are too small for it otherwise.
func (u *tuner) write(then func()) {
	const mostLarge = 3
	var records []wire.Record
	for range 1 + u.random.Below(3) {
		date := machine.Epoch + u.now().Milliseconds() + chance.Pick[int64](u.random, 0, 0, 0, -30_000, 30_000)
		records = append(records, wire.Record{Time: date, Key: fmt.Append(nil, "key", u.random.Below(4)), Value: []byte("dated")})
	}
	batch := wire.NewBatch(records...)
	if u.large < mostLarge && u.random.OneIn(8) {
		u.large++
		records[0].Value = make([]byte, wire.MaxEntryBytes+u.random.Below(wire.MaxEntryBytes))
		batch = wire.NewBatch(records...).CompressedWith(compression.Zstd, compression.AppendZstd)
	}
	partition, request := u.random.Below(trimmedPartitions), new(wire.AppendRequest)
	request.AddBatch(wire.AddressOf("", ledger.TrimmedTopic, &partition), batch)
	u.submit(&caller.Call{Request: request, Timeout: u.timeout()}, handlers{done: func(*caller.Outcome) { then() }})
}
