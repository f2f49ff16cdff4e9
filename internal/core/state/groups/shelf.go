package groups

import (
	"tideline/internal/core/base/assert"
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
)

// LiveOffsets is those of a shelved group whose topics have not been deleted since.
func (t *Table) LiveOffsets(g *Row, content parts.Shelved) OffsetSet {
	var shelved wire.Group
	assert.That(content.Unpack(&shelved), "the shelf has the offsets of a group that says so")
	live, _ := t.sortShelved(g, shelved.CommittedOffsets)
	return OffsetSet{live}
}

// Shelve drops only the offsets. The roster stays, so that the group can go on reading.
func (t *Table) Shelve(name string) (quota.AccountID, quota.Usage) {
	g := t.rows.Edit(name)
	t.index(t.rows.Find(name).Slot, nil, g.Offsets.All())
	g.shelvedAfter = t.topics.OffsetDrops()
	return g.account, g.shelveOffsets()
}

// Unshelve then drops the offsets of topics that were deleted meanwhile.
func (t *Table) Unshelve(name string, content parts.Shelved, account quota.AccountID) quota.Usage {
	var offsets wire.Group
	g := t.rows.Edit(name)
	assert.That(g.IsShelved && content.Unpack(&offsets), "only shelved offsets are loaded")
	g.IsShelved, g.account = false, account
	charge := g.change(offsets)
	t.index(t.rows.Find(name).Slot, g.Offsets, offsets.CommittedOffsets)
	_, dead := t.sortShelved(g, offsets.CommittedOffsets)
	t.removeOffsets(name, dead)
	return charge
}

// sortShelved parts a group's offsets from the shelf by whether their topics have been deleted since they went there.
func (t *Table) sortShelved(g *Row, offsets []wire.CommittedOffset) (live, dead []wire.CommittedOffset) {
	for _, offset := range offsets {
		if t.topics.DroppedOffsetsSince(offset.Topic, g.shelvedAfter) {
			dead = append(dead, offset)
		} else {
			live = append(live, offset)
		}
	}
	return live, dead
}
