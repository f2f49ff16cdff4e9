# `__consumer_offsets` came into being empty, and generated clients altered data

**Current.** Kafka's own topics cannot be created, and the OpenAPI file offers raw bodies no type that is like JSON.

2027-01-10. Found at 122d1224 by an independent trial of Burrow and openapi-generator 7.27.

**The topic.** Any metadata request that allows creation made it, so a lag monitor read an empty topic and saw no groups and no error.
To serve the commits in Kafka's private format would be a second copy of every commit, for one kind of monitor. To make the name no topic's name at all would change how stored streams and rights are read.
So only its creation is refused, by the leader, and Metadata goes on saying that it is unknown.

**The clients.** The generator's Python client picks the first type of a body that matches `json`. That was `application/x-ndjson`, which implies `lines`, so `17\r\n\r\n42\r\n` became two entries.
The type is now only in the description. The TypeScript client has a method `appendRaw` for the operation `append`, which collided with the operation `appendRaw`, now `appendToStream`.

**Not ours to fix.** The Java client with the library `native` sends a file's path in place of its contents, whatever the description says. The node sees a well-formed body. docs/http.md warns of it.
