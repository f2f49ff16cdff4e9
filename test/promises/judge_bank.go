package main

// The part of the judge that holds a Ledger to the promises.

func (j *judge) bank() {
	if j.Bank == nil || j.Unfinished {
		return
	}
	final, byStream := j.Bank.Final, map[string][]Line{}
	places := map[int][]int{} // Of each transfer's lines, in the final read.
	for i, l := range final {
		if !j.hold("P11", l.Transfer >= 0 && l.Transfer < len(j.Bank.Transfers) && l.Leg < len(j.Bank.Transfers[l.Transfer].Legs), "nobody sent %+v", l) {
			return
		}
		t := j.Bank.Transfers[l.Transfer]
		leg := t.Legs[l.Leg]
		j.hold("P11", l.Stream == streamOf(t.Topic, leg.Partition) && l.Offset == int64(len(byStream[l.Stream])), "%+v of %v is out of place", l, t)
		j.hold("P159", leg.Forecast < 0 || leg.Forecast == l.Offset, "%+v of %v was forecast at offset %d", l, t, leg.Forecast)
		if t.Topic == mirrorTopic {
			j.hold("P161", leg.Source == l.Offset, "%+v of %v is a copy of offset %d", l, t, leg.Source)
		}
		byStream[l.Stream], places[t.ID] = append(byStream[l.Stream], l), append(places[t.ID], i)
	}
	for partition := range int32(accounts) {
		in, out := len(byStream[streamOf(bankTopic, partition)]), len(byStream[streamOf(mirrorTopic, partition)])
		j.hold("P161", in == out, "partition %d has %d records, and %d copies", partition, in, out)
	}
	var committed frontier
	for _, t := range j.Bank.Transfers {
		j.Counts[t.Topic+" transactions "+t.Ending]++
		at := places[t.ID]
		if len(at) == 0 {
			j.hold("P1", t.Outcome != Saved, "%v is not in the log", t)
			j.hold("P160", true, "")
			continue
		}
		j.hold("P160", t.Outcome != Refused, "%v is in the log", t)
		span := final[at[len(at)-1]].Index - final[at[0]].Index + 1
		j.hold("P159", len(at) == len(t.Legs) && span == int64(len(at)), "%v has %d records, over %d indexes", t, len(at), span)
		next := map[string]int{}
		for _, i := range at {
			j.hold("P159", final[i].Leg >= next[final[i].Stream], "%+v of %v is doubled or out of order", final[i], t)
			next[final[i].Stream] = final[i].Leg + 1
		}
		if t.Outcome == Saved {
			committed = append(committed, mark{t.End, at[len(at)-1] + 1})
		}
	}
	committed.sorted()
	for _, s := range j.Bank.Statements {
		j.statement(s, byStream, committed.before(s.Begin))
	}
}

// statement requires a prefix of the final read. A complete one has what was committed before it began, and adds up.
func (j *judge) statement(s *Statement, byStream map[string][]Line, least int) {
	next, total := map[string]int{}, int64(0)
	for i, l := range s.Lines {
		lines := byStream[l.Stream]
		if s.Door != "kafka" { // It has the order of the whole log.
			lines, next[l.Stream] = j.Bank.Final, i
		}
		if !j.hold("P160", next[l.Stream] < len(lines), "%s [%s] got %+v, which the log does not have", s.Who, s.Door, l) {
			return
		}
		want := lines[next[l.Stream]]
		if want.At = l.At; s.Door == "kafka" {
			want.Index = -1
		}
		if !j.hold("P159", l == want, "%s [%s] got %+v in place of %+v", s.Who, s.Door, l, want) {
			return
		}
		t := j.Bank.Transfers[l.Transfer]
		j.hold("P160", t.Asked <= l.At, "%s [%s] got %+v before the commit of %v", s.Who, s.Door, l, t)
		next[l.Stream], total = next[l.Stream]+1, total+t.Legs[l.Leg].Amount
	}
	j.Counts["bank lines at "+s.Door] += len(s.Lines)
	if s.IsComplete {
		j.Counts["audits at "+s.Door]++
		j.hold("P159", total == 0, "the books that %s [%s] read at %s are off by %d", s.Who, s.Door, seconds(s.Begin), total)
		j.hold("P3", len(s.Lines) >= least, "%s [%s] got %d records at %s, when %d had been committed", s.Who, s.Door, len(s.Lines), seconds(s.Begin), least)
	}
}
