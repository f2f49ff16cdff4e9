package group

import (
	"cmp"
	"container/heap"
	"maps"
	"slices"
)

// The ways in which the coordinator shares out a KIP-848 group's partitions, by Kafka's names.
const uniformAssignor, rangeAssignor = "uniform", "range"

// partition is one of a topic's.
type partition struct {
	topic  string
	number int32
}

func (p partition) compare(other partition) int {
	return cmp.Or(cmp.Compare(p.topic, other.topic), cmp.Compare(p.number, other.number))
}

func has(sorted []partition, p partition) bool {
	_, found := slices.BinarySearchFunc(sorted, p, partition.compare)
	return found
}

// offering is a topic that is being shared out.
type offering struct {
	name        string
	subscribers []*member
	owners      []*member // By partition.
}

// offerings gives each partition to the member that it was meant for, if that still subscribes. Members learn of new partitions one by
// one, so a topic has as many as any of them has seen.
func offerings(members []*member) (all []*offering) {
	byName := make(map[string]*offering)
	for _, m := range members {
		for _, topic := range m.matches {
			o := byName[topic.Name]
			if o == nil {
				o = &offering{name: topic.Name}
				byName[topic.Name] = o
			}
			o.subscribers = append(o.subscribers, m)
			o.owners = append(o.owners, make([]*member, max(int(topic.Partitions)-len(o.owners), 0))...)
		}
	}
	for _, m := range members {
		for _, p := range m.target {
			if o := byName[p.topic]; m.subscribes(p.topic) && int(p.number) < len(o.owners) {
				o.owners[p.number] = m
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		all = append(all, byName[name])
	}
	return all
}

// setTargets returns about how many steps it took.
func setTargets(members []*member, assignor string) (work int) {
	all := offerings(members)
	if assignor == rangeAssignor {
		dealRanges(all)
	} else {
		dealEvenly(all, len(members))
	}
	for _, m := range members {
		m.target = nil
	}
	for _, o := range all {
		for number, m := range o.owners {
			m.target = append(m.target, partition{o.name, int32(number)})
		}
		work += len(o.owners) + len(o.subscribers)
	}
	return work
}

// dealRanges gives the same numbers of like topics to the same member.
func dealRanges(all []*offering) {
	for _, o := range all {
		for number := range o.owners {
			o.owners[number] = o.subscribers[number*len(o.subscribers)/len(o.owners)]
		}
	}
}

// dealEvenly moves as few partitions as it can. It first takes only from the members that have more than their share, and stops when no
// member has two more than another which could take one of them.
func dealEvenly(all []*offering, members int) {
	const mostPasses = 8
	loads, total := make(map[*member]int, members), 0
	for _, o := range all {
		for _, m := range o.owners {
			loads[m]++
			total++
		}
	}
	all = slices.Clone(all)
	slices.SortStableFunc(all, func(a, b *offering) int { return len(a.subscribers) - len(b.subscribers) })
	spared := [mostPasses]int{total, (total + members - 1) / members, total / members}
	for _, keeps := range spared {
		moved := false
		for _, o := range all {
			moved = o.level(loads, keeps) || moved
		}
		if !moved && keeps == 0 {
			return
		}
	}
}

// level gives the lightest subscribers the partitions that have no owner, or one with more than it keeps in this pass.
func (o *offering) level(loads map[*member]int, keeps int) (moved bool) {
	takers := make(lightestFirst, len(o.subscribers))
	for i, m := range o.subscribers {
		takers[i] = taker{m, loads[m]}
	}
	heap.Init(takers)
	for number, owner := range o.owners {
		if lightest := takers[0].member; owner == nil || loads[owner] > max(keeps, loads[lightest]+1) {
			loads[owner]--
			loads[lightest]++
			o.owners[number], takers[0].load, moved = lightest, loads[lightest], true
			heap.Fix(takers, 0)
		}
	}
	return moved
}

type taker struct {
	member *member
	load   int
}

// lightestFirst is a heap that never changes its size.
type lightestFirst []taker

func (h lightestFirst) Len() int           { return len(h) }
func (h lightestFirst) Less(i, j int) bool { return h[i].load < h[j].load }
func (h lightestFirst) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (lightestFirst) Push(any)             {}
func (lightestFirst) Pop() any             { return nil }
