"""Writes one invoice for each record of the topic "bookings", exactly once, with confluent-kafka.

A booking's value is its kilograms. Run any number of these: python3 billing.py localhost:9092
"""

import sys
import time
import uuid
from contextlib import closing

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

CENTS_PER_KILOGRAM = 35


def bill(brokers):
    producer = Producer({"bootstrap.servers": brokers, "transactional.id": f"billing-{uuid.uuid4()}"})
    producer.init_transactions()
    with closing(Consumer({
        "bootstrap.servers": brokers, "group.id": "billing", "enable.auto.commit": False, "auto.offset.reset": "earliest",
        "session.timeout.ms": 3000, "heartbeat.interval.ms": 500,
    })) as consumer:
        bookings = []
        # A rebalance can come in any poll(). What was read before it belongs to the partitions' next owners.
        consumer.subscribe(["bookings"], on_revoke=lambda *_: bookings.clear())
        while True:
            booking = consumer.poll(0 if bookings else 1)
            if booking is not None and booking.error():
                raise KafkaException(booking.error())
            if booking is not None:
                bookings.append(booking)
            if bookings and (booking is None or len(bookings) == 500):
                invoice(producer, consumer, bookings)
                bookings.clear()


def invoice(producer, consumer, bookings):
    producer.begin_transaction()
    offsets = {}
    for booking in bookings:
        producer.produce("invoices", str(int(booking.value()) * CENTS_PER_KILOGRAM), booking.key())
        offsets[booking.partition()] = TopicPartition("bookings", booking.partition(), booking.offset() + 1)
    producer.send_offsets_to_transaction(list(offsets.values()), consumer.consumer_group_metadata())
    producer.commit_transaction()


while True:
    try:
        bill(sys.argv[1])
    except KafkaException as failure:
        # Whatever became of the last transaction, the group's offsets agree with it. So start again from those.
        print("starting again:", failure, file=sys.stderr)
        time.sleep(0.1)
