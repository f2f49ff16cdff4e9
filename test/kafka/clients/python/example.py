"""Usage: "produce BROKERS TOPIC CLIENT" sends each line of input. "consume BROKERS TOPIC GROUP COUNT" prints records.

"produce-with-defaults BROKERS TOPIC" keeps the library's own timeouts.
"""

import sys

from confluent_kafka import Consumer, KafkaException, Producer


def check(error, _message=None):
    if error:
        raise KafkaException(error)


def produce(brokers, topic, client):
    send_lines(topic, {
        "bootstrap.servers": brokers,
        "client.id": client,
        "enable.idempotence": True,
        "compression.type": "lz4",
        "socket.timeout.ms": 1000,
        "socket.connection.setup.timeout.ms": 1000,
        "api.version.request.timeout.ms": 1000,
        "topic.metadata.refresh.interval.ms": 1000,
        "metadata.max.age.ms": 900000,
        "retry.backoff.max.ms": 200,
    })


def produce_with_defaults(brokers, topic):
    send_lines(topic, {"bootstrap.servers": brokers, "enable.idempotence": True})


def send_lines(topic, settings):
    producer = Producer(settings)
    for line in sys.stdin:
        producer.produce(topic, line.rstrip("\n"), on_delivery=check)
        producer.poll(0)
    producer.flush()


def consume(brokers, topic, group, count):
    consumer = Consumer({"bootstrap.servers": brokers, "group.id": group, "auto.offset.reset": "earliest"})
    consumer.subscribe([topic])
    for _ in range(int(count)):
        message = consumer.poll()
        check(message.error())
        print(message.value().decode())
    consumer.close()


{"produce": produce, "produce-with-defaults": produce_with_defaults, "consume": consume}[sys.argv[1]](*sys.argv[2:])
