"""reconciled.py BROKERS PATTERN COUNT prints and commits so many records, in a group with the protocol of KIP-848."""
import sys

import confluent_kafka

brokers, pattern, count = sys.argv[1:]
consumer = confluent_kafka.Consumer({
    "bootstrap.servers": brokers, "group.id": "g", "group.protocol": "consumer", "group.instance.id": "one",
    "auto.offset.reset": "earliest", "enable.auto.commit": False,
})
consumer.subscribe([pattern])
for _ in range(int(count)):
    message = consumer.poll()
    if message.error():
        sys.exit(str(message.error()))
    consumer.commit(message, asynchronous=False)
    print(message.value().decode())
consumer.close()
