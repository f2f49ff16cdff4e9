// "produce BROKERS TOPIC" sends each line of its input. "consume BROKERS TOPIC GROUP COUNT" prints records.
const net = require('net')
const { Kafka, CompressionTypes, Partitioners, logLevel } = require('kafkajs')

// After a request times out, kafkajs asks the same broker again for ever. A broken connection makes it look elsewhere.
function socketFactory({ host, port, onConnect }) {
  const socket = net.connect({ host, port }, onConnect)
  return socket.setTimeout(1000, () => socket.destroy(new Error('the broker is silent')))
}

async function produce(brokers, topic) {
  const retry = { initialRetryTime: 100, maxRetryTime: 200, retries: Number.MAX_SAFE_INTEGER }
  const kafka = new Kafka({ brokers, socketFactory, retry, logLevel: logLevel.NOTHING })
  const producer = kafka.producer({
    idempotent: true, maxInFlightRequests: 1, retry, createPartitioner: Partitioners.DefaultPartitioner,
  })
  await producer.connect()
  let rest = ''
  for await (const text of process.stdin) {
    const lines = (rest + text).split('\n')
    rest = lines.pop()
    await producer.send({ topic, compression: CompressionTypes.GZIP, messages: lines.map(value => ({ value })) })
  }
  await producer.disconnect()
}

async function consume(brokers, topic, groupId, count) {
  const consumer = new Kafka({ brokers, logLevel: logLevel.NOTHING }).consumer({ groupId, maxWaitTimeInMs: 500 })
  await consumer.subscribe({ topics: [topic], fromBeginning: true })
  await new Promise(done => consumer.run({
    eachMessage: async ({ message }) => {
      console.log(message.value.toString())
      if (--count === 0) done()
    },
  }))
  await consumer.disconnect()
}

const [verb, brokers, ...rest] = process.argv.slice(2)
;({ produce, consume })[verb](brokers.split(','), ...rest)
