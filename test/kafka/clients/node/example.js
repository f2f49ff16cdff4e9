// "produce BROKERS TOPIC CLIENT" sends each line of its input. "consume BROKERS TOPIC GROUP COUNT" prints records.
const net = require('net')
const { Kafka, CompressionTypes, logLevel } = require('kafkajs')
const connect = require('./connect')
const keepPartitions = require('./partitioner')

// kafkajs leaves a broker only when it cannot connect to it, and a frozen one still accepts connections. So a broker that
// leaves a request unanswered is shunned, for a while or until another has said who leads.
let shunnedUntil = {}

function socketFactory({ host, port, onConnect }) {
  const broker = `${host}:${port}`
  if (Date.now() < shunnedUntil[broker]) return new net.Socket().destroy(new Error(`${broker} is shunned`))
  const socket = net.connect({ host, port }, onConnect)
  let answered = 0
  socket.on('data', () => { answered = socket.bytesWritten })
  return socket.setTimeout(1000, () => {
    if (socket.bytesWritten > answered) shunnedUntil[broker] = Date.now() + 3000
    socket.destroy(new Error(`${broker} is silent`))
  })
}

async function produce(brokers, topic, clientId) {
  const retry = { initialRetryTime: 100, maxRetryTime: 200, retries: Number.MAX_SAFE_INTEGER }
  const kafka = new Kafka({ brokers, clientId, socketFactory, retry, logLevel: logLevel.NOTHING })
  const producer = kafka.producer({
    idempotent: true, maxInFlightRequests: 1, retry, createPartitioner: keepPartitions,
  })
  // Tideline's metadata never names a deposed leader. A leader that it does name was only slow, and deserves another try.
  producer.on(producer.events.REQUEST, ({ payload }) => { if (payload.apiName === 'Metadata') shunnedUntil = {} })
  await connect(producer)
  let rest = ''
  for await (const text of process.stdin) {
    const lines = (rest + text).split('\n')
    rest = lines.pop()
    // One send at a time: kafkajs gives the sequence number of a send that awaits its retry to any other.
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
