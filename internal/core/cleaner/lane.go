package cleaner

import (
	"cmp"
	"slices"

	"tideline/internal/core/storage/packs"
	"tideline/internal/core/wire"
)

// lane is a leader's queue for one kind of pass. Only a pass's first and last packs change what is stale, so they go alone, and the state
// can judge those between them however many are in flight.
type lane struct {
	offered []*wire.Pack // Of one pass, by number.

	// The last pack that was proposed.
	pass   uint64
	number uint32
	// Where the frames end of that pack, of the last that went alone, and of the last with a block.
	proposedTo, aloneTo, blockTo wire.Position
}

func goesAlone(pack *wire.Pack) bool { return pack.Number == 0 || pack.Rebase != nil }

func (l *lane) offer(pack *wire.Pack) {
	if len(l.offered) > 0 && l.offered[0].Pass != pack.Pass {
		l.offered = nil
	}
	at, isKnown := slices.BinarySearchFunc(l.offered, pack.Number, func(p *wire.Pack, number uint32) int { return cmp.Compare(p.Number, number) })
	if !isKnown && at < windowPacks {
		l.offered = slices.Insert(l.offered[:min(len(l.offered), windowPacks-1)], at, pack)
	}
}

// next is the pack whose turn it is, if that has come. The state has applied the log up to a position.
func (l *lane) next(cleaning *packs.Cleaning, applied wire.Position) *wire.Pack {
	for ; len(l.offered) > 0; l.take() {
		pack, isBusy := l.offered[0], applied < l.proposedTo
		switch known := cleaning.PassOf(pack.Stream); {
		case cleaning.Has(pack) || isBusy && pack.Pass == l.pass && pack.Number <= l.number: // It was sent again.
		case isBusy && applied >= l.aloneTo && !goesAlone(pack) && pack.Pass == l.pass && pack.Number == l.number+1:
			return pack
		case isBusy || pack.Pass == known.Pass && pack.Number > known.Packs:
			return nil
		default:
			return pack
		}
	}
	return nil
}

func (l *lane) take() { l.offered[0], l.offered = nil, l.offered[1:] }

// noteProposed follows the proposal of a pack, in a frame that ends at a position.
func (l *lane) noteProposed(pack *wire.Pack, end wire.Position) {
	if l.pass, l.number, l.proposedTo = pack.Pass, pack.Number, end; goesAlone(pack) {
		l.aloneTo = end
	}
	if len(pack.Block) > 0 {
		l.blockTo = end
	}
}
