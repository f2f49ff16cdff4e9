// "transact.js BROKERS" aborts one transaction and commits two, to the topic "out".
const { Kafka, logLevel } = require('kafkajs')
const connect = require('./connect')

async function main(brokers) {
  const producer = new Kafka({ brokers, logLevel: logLevel.NOTHING }).producer({ transactionalId: 'js', idempotent: true, maxInFlightRequests: 1 })
  await connect(producer)
  for (const value of ['first', 'aborted', 'last']) {
    const transaction = await producer.transaction()
    await transaction.send({ topic: 'out', messages: [{ value }] })
    await transaction.sendOffsets({ consumerGroupId: 'js', topics: [{ topic: 'out', partitions: [{ partition: 0, offset: `${value.length}` }] }] })
    await (value === 'aborted' ? transaction.abort() : transaction.commit())
  }
  await producer.disconnect()
}

main(process.argv[2].split(','))
