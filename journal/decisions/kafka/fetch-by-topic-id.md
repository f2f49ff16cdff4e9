# Fetch by topic ID

## The problem

@platformatic/kafka 1.35 reads nothing from a broker whose newest Fetch is 12. From 13 on a fetch has only topics' IDs, and once that is offered, Java, librdkafka and franz-go all use it.
Half of an ID is a hash of the topic's name. Any stream can be a topic, and there may be a hundred million, in files that are sorted by name.

## Options

None was timed against another. The choice went by what each does to a log with many streams.

| option | verdict |
| --- | --- |
| Put the name, or a row's number, in the ID | Every topic's ID would change during a roll, and franz-go never takes up a new one. |
| An index by hash in the state | A second key for every stream, on disk, for one request. An index of only the created topics misses the implied ones. |
| Search the listing on each connection, as Metadata by ID does | Each new consumer would list the topics, and in a large log would time out where it works today. |
| **Search, and share what was passed between a door's connections** | Chosen. A connection keeps its own IDs beside its catalog, so a steady fetch costs one more look-up for each topic. |

A search stops at 262,144 topics. The node then hangs up, and offers Fetch 12 from there on. Clients ask for versions on each connection, so they go on by name.

The shared names are only hints. The catalog still says whether the topic exists, whether the ID is of this life of it, and who may see it.
A name that the user may not see counts as not found, or the refusal would show that it exists.
