"""administer.py BROKERS CLIENTS ROUNDS has admin clients take turns with one topic, and prints each call that fails.

Between rounds it prints "round" and waits for a line.
"""
import sys

from confluent_kafka import OFFSET_END, KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource, NewTopic

brokers, clients, rounds = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
admins = [AdminClient({"bootstrap.servers": brokers, "log_level": 0}) for _ in range(clients)]


def retention(millis):
    entry = ConfigEntry("retention.ms", str(millis), incremental_operation=AlterConfigOpType.SET)
    return ConfigResource("topic", "t", incremental_configs=[entry])


for turn in range(rounds):
    admin = admins[turn % clients]
    for call, argument in [
        (admin.create_topics, NewTopic("t", 1)),
        (admin.incremental_alter_configs, retention(90_000_000)),
        (admin.incremental_alter_configs, retention(80_000_000)),
        (admin.delete_records, TopicPartition("t", 0, OFFSET_END)),
        (admin.delete_topics, "t"),
    ]:
        try:
            for future in call([argument]).values():
                future.result()
        except KafkaException as failure:
            print(call.__name__, failure, flush=True)
    print("round", flush=True)
    sys.stdin.readline()
