//go:build clients

package kafka

import (
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/internal/tools/local/localtest"
)

func TestClientJavaBillsOnce(t *testing.T) { billOnce(t, java("../../examples/billing/Billing.java")) }

func TestClientPythonBillsOnce(t *testing.T) {
	billOnce(t, []string{"python3", "../../examples/billing/billing.py"})
}

// billOnce runs two workers under a steady flow of bookings. It kills one of them, and then the leader, while they are busy.
func billOnce(t *testing.T, command []string) {
	c := startCluster(t)
	c.createTopic("bookings", 4)
	c.createTopic("invoices", 1)
	start := func() *exec.Cmd {
		worker := exec.CommandContext(t.Context(), command[0], append(slices.Clone(command[1:]), strings.Join(c.brokers, ","))...)
		worker.Env = append(os.Environ(), "PYTHONPATH="+installed("python"))
		worker.Stderr = t.Output()
		localtest.Must(t, worker.Start())
		t.Cleanup(func() { worker.Wait() })
		return worker
	}
	invoiced := func() int { return int(localtest.Get(c.native.End(c.ctx, "invoices"))(t).Offsets[0]) }
	producer, booked := c.franz(kgo.DefaultProduceTopic("bookings")), 0
	bookUntilBusy := func() {
		for before := booked; invoiced() < before+50; time.Sleep(5 * time.Millisecond) {
			booked++
			number := []byte(strconv.Itoa(booked))
			localtest.Must(t, producer.ProduceSync(c.ctx, &kgo.Record{Key: number, Value: number}).FirstErr())
		}
	}
	victim := start()
	start()
	bookUntilBusy()
	localtest.Must(t, victim.Process.Kill())
	bookUntilBusy()
	c.leader().Kill()
	bookUntilBusy()
	c.eventually("every booking is invoiced", func() bool { return invoiced() >= booked })
	seen := map[string]bool{}
	for _, invoice := range c.entries("invoices") {
		kilograms, _ := strconv.Atoi(string(invoice.Key))
		if seen[string(invoice.Key)] || string(invoice.Value) != strconv.Itoa(35*kilograms) {
			t.Fatalf("the invoice %s=%s is a second one, or wrong", invoice.Key, invoice.Value)
		}
		seen[string(invoice.Key)] = true
	}
}

func TestClientKafkaJSTransacts(t *testing.T) {
	c := startCluster(t)
	c.createTopic("out", 1)
	localtest.Get(execute(c.ctx, nil, "node", "clients/node/transact.js", strings.Join(c.brokers, ",")))(t)
	c.requireValues("out", "first", "last")
	c.requireOffset("js", "out", int64(len("last")))
}
