package kafka

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/IBM/sarama"
	"github.com/twmb/franz-go/pkg/kgo"
)

func TestFranzGo(t *testing.T) { trial(t, franz{}) }
func TestSarama(t *testing.T)  { trial(t, saramaClient{}) }

type franz struct{}

func (f franz) produce(ctx context.Context, brokers []string, id, topic string, lines io.Reader) error {
	options := append(franzSettings(nil), kgo.SeedBrokers(brokers...), kgo.DefaultProduceTopic(topic), kgo.ClientID(id))
	return f.produceWith(ctx, lines, options...)
}

func (f franz) produceWithDefaults(ctx context.Context, brokers []string, topic string, lines io.Reader) error {
	return f.produceWith(ctx, lines, kgo.SeedBrokers(brokers...), kgo.DefaultProduceTopic(topic))
}

func (franz) produceWith(ctx context.Context, lines io.Reader, options ...kgo.Opt) (failure error) {
	kafka, err := kgo.NewClient(options...)
	if err != nil {
		return err
	}
	defer kafka.Close()
	for scanner := bufio.NewScanner(lines); scanner.Scan(); {
		kafka.Produce(ctx, kgo.StringRecord(scanner.Text()), func(record *kgo.Record, err error) {
			if failure == nil && (err != nil || fmt.Sprint(record.Offset) != string(record.Value)) {
				failure = fmt.Errorf("%s was given offset %d: %w", record.Value, record.Offset, err)
			}
		})
	}
	err = kafka.Flush(ctx)
	return errors.Join(err, failure)
}

func (franz) consume(ctx context.Context, brokers []string, topic, group string, count int) (values []string, _ error) {
	kafka, err := kgo.NewClient(kgo.SeedBrokers(brokers...), kgo.ConsumeTopics(topic), kgo.ConsumerGroup(group))
	if err != nil {
		return nil, err
	}
	defer kafka.Close()
	for len(values) < count {
		fetches := kafka.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			return nil, err
		}
		fetches.EachRecord(func(record *kgo.Record) { values = append(values, string(record.Value)) })
	}
	return values, kafka.CommitUncommittedOffsets(ctx)
}

type saramaClient struct{}

func saramaSettings() *sarama.Config {
	settings := sarama.NewConfig()
	settings.Producer.Idempotent, settings.Producer.RequiredAcks, settings.Net.MaxOpenRequests = true, sarama.WaitForAll, 1
	settings.Producer.Retry.Max, settings.Metadata.Retry.Max = 1000, 100
	settings.Producer.Return.Successes, settings.Producer.Compression = true, sarama.CompressionZSTD
	settings.Consumer.Offsets.Initial = sarama.OffsetOldest
	return settings
}

func (saramaClient) produce(_ context.Context, brokers []string, id, topic string, lines io.Reader) error {
	settings := saramaSettings()
	settings.ClientID = id
	const timeout = 500 * time.Millisecond // It may wait for a silent broker seven times over.
	settings.Net.DialTimeout, settings.Net.ReadTimeout, settings.Net.WriteTimeout = timeout, timeout, timeout
	producer, err := sarama.NewSyncProducer(brokers, settings)
	if err != nil {
		return err
	}
	defer producer.Close()
	for reader := bufio.NewReader(lines); ; {
		var messages []*sarama.ProducerMessage
		for len(messages) == 0 || reader.Buffered() > 0 {
			line, _, err := reader.ReadLine()
			if err != nil {
				return nil // The input ends only after a whole write.
			}
			messages = append(messages, &sarama.ProducerMessage{Topic: topic, Value: sarama.StringEncoder(line)})
		}
		if err := producer.SendMessages(messages); err != nil {
			return fmt.Errorf("%w", err.(sarama.ProducerErrors)[0])
		}
	}
}

func (saramaClient) consume(ctx context.Context, brokers []string, topic, group string, count int) ([]string, error) {
	consumer, err := sarama.NewConsumerGroup(brokers, group, saramaSettings())
	if err != nil {
		return nil, err
	}
	reader := &saramaReader{count: count}
	for err == nil && len(reader.values) < count {
		err = errors.Join(consumer.Consume(ctx, []string{topic}, reader), ctx.Err())
	}
	return reader.values, errors.Join(err, consumer.Close())
}

type saramaReader struct {
	count  int
	values []string
}

func (*saramaReader) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (*saramaReader) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (r *saramaReader) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for message := range claim.Messages() {
		session.MarkMessage(message, "")
		if r.values = append(r.values, string(message.Value)); len(r.values) == r.count {
			break
		}
	}
	return nil
}
