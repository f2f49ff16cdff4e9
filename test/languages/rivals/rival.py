"""Times confluent-kafka's producer, with its defaults and idempotence."""

import os
import sys
import time

from confluent_kafka import Producer

broker, topic, count = sys.argv[1:]
failures: list[object] = []
producer = Producer({"bootstrap.servers": broker, "enable.idempotence": True, "delivery.report.only.error": True})
values = [os.urandom(1024) for _ in range(100)]
producer.produce(topic, values[0])
producer.flush()
began = time.perf_counter()
for number in range(int(count)):
    while True:
        try:
            producer.produce(topic, values[number % 100], on_delivery=lambda error, _: failures.append(error))
            break
        except BufferError:
            producer.poll(0.001)
producer.flush()
print(failures[:1] or f"{time.perf_counter() - began}s")
