package sim

import (
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
)

// damageIndex flips a bit in each of the latest index blocks that a disk holds.
func (in *injector) damageIndex(n *node, a action) bool {
	const mostBlocks = 64
	random := chance.New(in.plan.Seed, "index damage", a.N)
	var victims []wire.Position // Of bytes.
	for _, slot := range in.ledger.Copies.HeldBy(n.Place, in.ledger.End()) {
		name, address := store.SegmentName(slot.Segment()), slot+wire.StampBytes
		length := wire.FrameLength(n.Disk.Visible(name, address.Within(), wire.FrameHeaderBytes))
		frame, err := wire.ParseFrame(n.Disk.Visible(name, address.Within(), length))
		if err != nil {
			continue // Something else is on its way to replace it.
		}
		_ = frame.Commands(func(command wire.Command) { // The frame has passed its checksum.
			if index, isIndex := command.(*wire.IndexBlock); isIndex {
				victims = append(victims, address+wire.Position(index.At+random.Below(len(index.Data))))
			}
		})
	}
	victims = victims[max(0, len(victims)-mostBlocks):]
	if len(victims) == 0 {
		return false
	}

	in.ledger.Copies.Harm(n.Place, func() {
		for _, victim := range victims {
			n.Disk.FlipBit(store.SegmentName(victim.Segment()), victim.Within(), random.Below(8))
		}
	})
	n.scarred = true
	n.rolledBackTo = nil
	for _, victim := range victims {
		harmed := blockAt(victim - victim%wire.BlockBytes)
		n.damage = append(n.damage, damage{block: harmed, content: n.Disk.Pool.Pack(n.contentOf(harmed))})
	}
	return true
}
