// A producer's connect() gives up if a connection breaks while it asks for metadata or for its ID, as one can during an election.
// Nothing has been sent by then, so it is safe to try again.
module.exports = async function connect(producer) {
  for (;;) {
    try {
      return await producer.connect()
    } catch (error) {
      if (!error.retriable) throw error
      await new Promise(done => setTimeout(done, 100))
    }
  }
}
