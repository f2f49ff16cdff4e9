// Times the producer of kafkajs, which leaves batching to its caller. Each send has 900 entries, near Kafka's usual limit.

import { randomBytes } from "node:crypto";
import kafkajs from "kafkajs";

const [broker = "", topic = "", count] = process.argv.slice(2);
const producer = new kafkajs.Kafka({ brokers: [broker], logLevel: kafkajs.logLevel.NOTHING }).producer({ idempotent: true });
const messages = Array.from({ length: 900 }, () => ({ value: randomBytes(1024) }));
await producer.connect();
await producer.send({ topic, messages });
const began = performance.now();
for (let left = Number(count); left > 0; left -= messages.length) await producer.send({ topic, messages: messages.slice(0, left) });
console.log(`${performance.now() - began}ms`);
await producer.disconnect();
