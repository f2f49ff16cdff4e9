const { Partitioners } = require('kafkajs')

// kafkajs asks its partitioner again at each retry, and a batch is known for a retry only in its own partition. The default
// partitioner gives another answer if the message has no key, or if the topic has grown. This one keeps to the first.
//
// It knows a message by its object, so make new objects for each send.
module.exports = function keepPartitions() {
  const choose = Partitioners.DefaultPartitioner()
  const chosenByTopic = new Map()
  return ({ topic, partitionMetadata, message }) => {
    if (!chosenByTopic.has(topic)) chosenByTopic.set(topic, new WeakMap())
    const chosen = chosenByTopic.get(topic)
    if (!chosen.has(message)) chosen.set(message, choose({ topic, partitionMetadata, message }))
    const partition = chosen.get(message)
    // The topic may have been created again, smaller. kafkajs would leave the message out, and report success.
    if (partition >= partitionMetadata.length) throw new Error(`${topic} has no partition ${partition}`)
    return partition
  }
}
