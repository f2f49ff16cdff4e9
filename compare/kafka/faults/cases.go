package main

import (
	"bytes"
	"fmt"
	"log"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

// Those that name no client send the batches of the test that the README's row names.
var cases = []struct {
	issue, name string
	stage       func(trial) (shows bool, happened string)
}{
	{"control", "franz-go retries after a lost answer", func(t trial) (bool, string) { return franzRetries(t) }},
	{"control", "kafkajs retries after a lost answer, with one partition", func(t trial) (bool, string) {
		t.kafkaJSLosesAnAnswer(func() {}, `await send({ value: 'a' })`)
		return t.doubles()
	}},
	{"K25", "franz-go retries without idempotence", func(t trial) (bool, string) { return franzRetries(t, kgo.DisableIdempotentWrite()) }},
	{"K25", "a retry without idempotence comes after the next batch", func(t trial) (bool, string) {
		p := &producer{trial: t, id: -1, epoch: -1, began: time.Now()}
		p.send(-1, 2, "second")
		p.send(-1, 1, "first")
		saved := t.saved()
		return saved[0] != "first", fmt.Sprint("the topic has ", saved)
	}},
	{"L1", "franz-go sends an exact copy after a purge", func(t trial) (bool, string) { return franzPurges(t, 0, "a") }},
	{"L1", "franz-go sends another record after a purge", func(t trial) (bool, string) { return franzPurges(t, time.Second, "b") }},
	{"L58", "the answer to a forgotten batch would pass for a new one's", func(t trial) (bool, string) {
		forgetful := t.newProducer()
		reverted := *forgetful // It has a topic to itself, as if the first batch had never been.
		reverted.topic = strings.ToUpper(t.topic)
		reverted.create()
		forgotten, awaited := forgetful.exchange(0, 1, "old"), reverted.exchange(0, 2, "new")
		isSame := bytes.Equal(forgotten, bytes.ReplaceAll(awaited, []byte(reverted.topic), []byte(t.topic)))
		return isSame && refusalIn(forgotten) == nil, fmt.Sprintf("the new one was %s; the answers are the same bytes: %t", verdict(refusalIn(awaited)), isSame)
	}},
	{"W50", "kafkajs retries a record with no key", func(t trial) (bool, string) {
		t.grow()
		t.kafkaJSLosesAnAnswer(func() {}, `await send({ value: 'a' })`)
		return t.doubles()
	}},
	{"W50", "kafkajs retries a record with a key while the topic grows", func(t trial) (bool, string) {
		t.kafkaJSLosesAnAnswer(t.grow, `await send({ key: 'k', value: 'a' })`)
		return t.doubles()
	}},
	{"W51", "kafkajs overlaps four sends, and an answer is lost", func(t trial) (bool, string) {
		acknowledged := strings.Fields(t.kafkaJSLosesAnAnswer(func() {},
			`await Promise.allSettled([...'abcd'].map(value => send({ value }).then(() => console.log(value))))`))
		saved := t.saved()
		slices.Sort(acknowledged)
		return !slices.Equal(acknowledged, slices.Sorted(slices.Values(saved))), fmt.Sprintf("%v were acknowledged; the topic has %v", acknowledged, saved)
	}},
	{"W51", "a retry comes under the next number", func(t trial) (bool, string) {
		p := t.newProducer()
		p.send(0, 1, "a")
		p.send(1, 2, "a")
		return t.doubles()
	}},
	{"W51", "an equal record comes under a saved one's number", func(t trial) (bool, string) {
		p := t.newProducer()
		p.send(0, 1, "a")
		p.send(1, 2, "b")
		refusal, saved := p.try(1, 3, "b"), t.saved()
		return refusal == nil && len(saved) < 3, fmt.Sprintf("it was %s; the topic has %v", verdict(refusal), saved)
	}},
	{"W51", "a producer's number is six batches behind", func(t trial) (bool, string) {
		p := t.newProducer()
		for sequence, value := range strings.Split("abcdefg", "") {
			p.send(int32(sequence), 1, value)
		}
		refusal := p.try(1, 2, "new")
		return refusal != nil, "it was " + verdict(refusal)
	}},
	{"W12", "a retry is dated anew under a higher epoch", func(t trial) (bool, string) {
		p := t.newProducer()
		p.send(0, 1, "a")
		p.epoch++
		p.send(0, 2, "a")
		return t.doubles()
	}},
	{"W12", "such a retry comes behind five newer batches", func(t trial) (bool, string) {
		p := t.newProducer()
		p.send(0, 1, "a")
		p.epoch++
		for sequence, value := range strings.Split("bcdefa", "") {
			p.send(int32(sequence), 2, value)
		}
		return t.doubles()
	}},
	{"W12", "the second of two equal records is renumbered", func(t trial) (bool, string) {
		p := t.newProducer()
		p.send(0, 1, "a")
		p.send(1, 1, "a")
		p.epoch++
		refusal, saved := p.try(0, 1, "a"), t.saved()
		return len(saved) > 2, fmt.Sprintf("it was %s; the topic has %v", verdict(refusal), saved)
	}},
	{"control", "an old request comes after its renumbered copy", func(t trial) (bool, string) {
		p := t.newProducer()
		p.epoch = 1
		p.send(0, 1, "a")
		p.epoch = 0
		refusal := p.try(0, 1, "a")
		shows, happened := t.doubles()
		return shows, fmt.Sprintf("it was %s; %s", verdict(refusal), happened)
	}},
	{"W12", "the same, once the broker has forgotten the producer", func(t trial) (bool, string) {
		p := t.newProducer()
		p.epoch = 1
		p.send(0, 1, "a")
		t.forgetProducers()
		p.epoch = 0
		p.send(0, 2, "given up")
		refusal := p.try(1, 1, "a")
		shows, happened := t.doubles()
		return shows, fmt.Sprintf("it was %s; %s", verdict(refusal), happened)
	}},
}

func verdict(refusal error) string {
	if refusal == nil {
		return "acknowledged"
	}
	return "refused with " + refusal.(*kerr.Error).Message
}

func franzRetries(t trial, options ...kgo.Opt) (bool, string) {
	client := connect(options...)
	defer client.Close()
	t.proxy.loseNextAnswer(func() {})
	must(0, client.ProduceSync(t.ctx, &kgo.Record{Topic: t.topic, Value: []byte("a")}).FirstErr())
	return t.doubles()
}

// franzPurges sends "a", purges the topic, and sends a value that is dated some time later.
func franzPurges(t trial, later time.Duration, value string) (bool, string) {
	client, date := connect(), time.Now()
	defer client.Close()
	must(0, client.ProduceSync(t.ctx, &kgo.Record{Topic: t.topic, Value: []byte("a"), Timestamp: date}).FirstErr())
	client.PurgeTopicsFromClient(t.topic)
	must(0, client.ProduceSync(t.ctx, &kgo.Record{Topic: t.topic, Value: []byte(value), Timestamp: date.Add(later)}).FirstErr())
	saved := t.saved()
	return len(saved) < 2, fmt.Sprintf("[a %s] were acknowledged; the topic has %v", value, saved)
}

// grow gives the topic so many partitions that no retry comes back to its own by luck.
func (t trial) grow() {
	const partitions = 64
	must(0, must(t.admin.UpdatePartitions(t.ctx, partitions, t.topic)).Error())
	t.awaitPartitions(partitions)
}

// kafkaJSLosesAnAnswer runs statements that call send with a message, and returns what they print.
func (t trial) kafkaJSLosesAnAnswer(meanwhile func(), statements string) string {
	t.proxy.loseNextAnswer(meanwhile)
	script := fmt.Sprintf(`
		const { Kafka, Partitioners, logLevel } = require('kafkajs')
		const producer = new Kafka({ brokers: [%q], logLevel: logLevel.NOTHING })
			.producer({ idempotent: true, maxInFlightRequests: 1, createPartitioner: Partitioners.DefaultPartitioner })
		const send = message => producer.send({ topic: %q, messages: [message] })
		producer.connect().then(async () => { %s }).then(() => process.exit())`, *front, t.topic, statements)
	node := exec.CommandContext(t.ctx, "node", "--no-warnings", "-e", script)
	node.Stderr = log.Writer()
	printed := must(node.Output())
	if t.proxy.beforeLoss.Load() != nil {
		log.Panic("no answer was lost")
	}
	return string(printed)
}
