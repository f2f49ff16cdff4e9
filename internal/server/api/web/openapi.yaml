openapi: 3.0.3
info:
  title: Tideline
  version: "1"
  description: |
    One ordered, replicated, append-only log. Any replica takes any request.

    A write ends in one of three ways. **Saved** is 200: it is on the disks of a majority. **Unknown** is 504: it may
    be in the log, or may get there yet. **Refused** is any other status whose body says `"outcome": "refused"`: this
    request changed nothing and never will. Treat a broken connection, and any answer without an outcome, as unknown.
    A refusal says nothing about an earlier request whose outcome was unknown.

    Parameters and fields that are not described here are refused. So are `If-Match` and the other preconditions, `Range`,
    and an `Accept` that allows none of an answer's types.

    A body may have a `Content-Encoding` of gzip, deflate, zstd, lz4 or snappy, and is checked against any `Content-Digest`,
    `Repr-Digest`, `Digest` or `Content-MD5`.

    A cluster that has security takes only TLS, and needs a user and a password for all but the probes and this file.
    It refuses a stranger with 401, and a user who lacks the right with 403.
security: [user: [], token: [], {}]
paths:
  /v1/append:
    post:
      operationId: append
      summary: Save entries, in any streams, together or not at all
      description: >-
        As NDJSON each line is a Record, and only then are client, sequence and remember given in the URL.
        CBOR has the fields of JSON, and a key or value is a string of text or of bytes.
      parameters:
        - $ref: "#/components/parameters/client"
        - $ref: "#/components/parameters/sequence"
        - $ref: "#/components/parameters/remember"
        - $ref: "#/components/parameters/idempotency_key"
        - $ref: "#/components/parameters/traceparent"
        - $ref: "#/components/parameters/next_offsets"
        - $ref: "#/components/parameters/wait_for_turn"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/cluster"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Append"}}
          application/x-ndjson: {}
          application/cbor: {}
      responses: &appendResponses
        "200":
          description: Saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        "400": {$ref: "#/components/responses/Refused"}
        "403": {$ref: "#/components/responses/Refused"}
        "404": {$ref: "#/components/responses/Refused"}
        "406": {$ref: "#/components/responses/Refused"}
        "409": {$ref: "#/components/responses/Refused"}
        "410": {$ref: "#/components/responses/Refused"}
        "412": {$ref: "#/components/responses/Refused"}
        "413": {$ref: "#/components/responses/Refused"}
        "415": {$ref: "#/components/responses/Refused"}
        "416": {$ref: "#/components/responses/Refused"}
        "422": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        "507": {$ref: "#/components/responses/Refused"}
  /v1/append/{stream}:
    post:
      operationId: appendToStream
      summary: Save the body, byte for byte, as one entry's value
      parameters:
        - {name: stream, in: path, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/lines"
        - $ref: "#/components/parameters/client"
        - $ref: "#/components/parameters/sequence"
        - $ref: "#/components/parameters/remember"
        - $ref: "#/components/parameters/idempotency_key"
        - $ref: "#/components/parameters/traceparent"
        - $ref: "#/components/parameters/next_offsets"
        - $ref: "#/components/parameters/wait_for_turn"
        - $ref: "#/components/parameters/if_next_offset"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/cluster"
      requestBody: &rawBody
        description: Any type is taken. application/x-ndjson implies `lines`, skips blank ones, and refuses any that is not JSON.
        content:
          application/octet-stream: {schema: {type: string, format: binary}}
          "*/*": {}
      responses: *appendResponses
  /v1/trim/{name}:
    post:
      operationId: trim
      summary: Remove the oldest entries of a stream, or of a topic's partition, for good
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: partition, in: query, schema: {type: integer, minimum: 0}, description: "The partition, if the name is a topic's."}
        - {name: before, in: query, required: true, schema: {$ref: "#/components/schemas/Number"}, description: The first offset to keep.}
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/cluster"
      responses:
        "200":
          description: The stream now starts at first_offset.
          content: {application/json: {schema: {type: object, required: [outcome, first_offset]}}}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Refused"}
  /v1/erase/{name}:
    post:
      operationId: erase
      summary: Hide entries of a stream or a topic at once, and have their bytes destroyed
      description: It takes a step for each partition. After any failure some may be done, and it does no harm to ask again.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: all, in: query, schema: {type: boolean}, description: "All that it has before until. Give this, or any of the next three."}
        - {name: key, in: query, schema: {type: string}, description: Only the entries with this key.}
        - {name: from_offset, in: query, schema: {$ref: "#/components/schemas/Number"}, description: The first offset to erase.}
        - {name: until_offset, in: query, schema: {$ref: "#/components/schemas/Number"}, description: The offset to stop before.}
        - {name: partition, in: query, schema: {type: array, items: {type: integer, minimum: 0}}, description: Only these partitions.}
        - name: until
          in: query
          description: >-
            The index to stop before, usually the end that /v1/end has just given. It is required unless until_offset is given,
            so that a request which arrives late erases no newer entry. It needs the right to read.
          schema: {$ref: "#/components/schemas/Number"}
        - name: revision
          in: query
          description: >-
            The revision that /v1/end gave with that end. An open Kafka transaction is aborted if by then it had a record to erase.
            Without a revision, the erasure is refused with 412 while any open transaction has such a record.
          schema: {type: string}
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/cluster"
      responses:
        "200":
          description: So many entries are hidden, and the erasure has this number.
          content: {application/json: {schema: {type: object, required: [outcome, erasure, entries]}}}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Refused"}
  /v1/erasures/{number}:
    get:
      operationId: describeErasure
      summary: See whether an erasure's bytes are gone
      parameters:
        - {name: number, in: path, required: true, schema: {$ref: "#/components/schemas/Number"}}
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/cluster"
      responses:
        "200":
          description: At the stage `erased` they have left every replica, the archive and this node. Ask each relay too.
          content: {application/json: {schema: {type: object, required: [stage], properties: {stage: {type: string, enum: [hidden, collected, erased]}}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/close/{name}:
    post:
      operationId: closeStream
      summary: Make a stream refuse all further appends, for good
      parameters: &endParameters
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: next_offset, in: query, required: true, schema: {$ref: "#/components/schemas/Number"}, description: Where it must end.}
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/cluster"
      responses: &endResponses
        "200":
          description: It is done.
          content: {application/json: {schema: {type: object, required: [outcome]}}}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Refused"}
  /v1/delete/{name}:
    post:
      operationId: deleteStream
      summary: Remove a stream and all of its entries. No condition on it holds until an append with none begins it again
      parameters: *endParameters
      responses: *endResponses
  /v1/topics:
    get:
      operationId: listTopics
      summary: A page of the topics that the user may see, in the order of their names, linearizably
      parameters: &namesParameters
        - {name: prefix, in: query, schema: {type: string}, description: How their names begin.}
        - {name: page, in: query, schema: {type: string}, description: "The next_page of the last answer, which is a name."}
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/cluster"
      responses:
        "200":
          description: The topics, and next_page unless this is the last.
          content: {application/json: {schema: {$ref: "#/components/schemas/Topics"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/topics/{topic}/keys/{key}:
    get:
      operationId: latest
      summary: A key's latest record in any partition of a topic, linearizably
      description: If there is none, or it has no value, the answer is 404 with the reason no_key.
      parameters:
        - {name: topic, in: path, required: true, schema: {type: string}}
        - {name: key, in: path, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/cluster"
      responses:
        "200":
          description: The record.
          content: {application/json: {schema: {$ref: "#/components/schemas/Entry"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/topics/{topic}:
    get:
      operationId: describeTopic
      summary: A topic's partitions and its own settings, linearizably
      parameters:
        - {name: topic, in: path, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/cluster"
      responses:
        "200":
          description: The topic.
          content: {application/json: {schema: {$ref: "#/components/schemas/Topic"}}}
        default: {$ref: "#/components/responses/Refused"}
    put:
      operationId: createTopic
      summary: Make a topic, unless there is one or a stream of that name
      parameters:
        - {name: topic, in: path, required: true, schema: {type: string}}
        - {name: partitions, in: query, schema: {type: integer, minimum: 1, default: 1}}
        - {name: set, in: query, schema: {type: array, items: {type: string}}, description: "A setting, as name=value."}
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/cluster"
      responses: *endResponses
    patch:
      operationId: configure
      summary: Change a topic's settings, all together or not at all
      parameters:
        - {name: topic, in: path, required: true, schema: {type: string}}
        - name: set
          in: query
          required: true
          description: A setting, as name=value. An empty value restores the default.
          schema: {type: array, items: {type: string}}
        - name: revision
          in: query
          required: true
          description: >-
            As /v1/end has just given it. If one of these settings has been changed since then, or the topic has been created or deleted,
            the answer is 412. So a request that arrives late undoes no newer one.
          schema: {type: string}
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/cluster"
      responses:
        "200":
          description: The settings are saved.
          content: {application/json: {schema: {type: object, required: [outcome]}}}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Refused"}
    post:
      operationId: appendToTopic
      summary: Save the body in the partition that Kafka's Java client would choose for the key, or without a key in any
      parameters:
        - {name: topic, in: path, required: true, schema: {type: string}}
        - {name: partition, in: query, schema: {type: integer, minimum: 0}, description: "Use this one, whatever the key."}
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/lines"
        - $ref: "#/components/parameters/client"
        - $ref: "#/components/parameters/sequence"
        - $ref: "#/components/parameters/remember"
        - $ref: "#/components/parameters/idempotency_key"
        - $ref: "#/components/parameters/traceparent"
        - $ref: "#/components/parameters/next_offsets"
        - $ref: "#/components/parameters/wait_for_turn"
        - $ref: "#/components/parameters/if_next_offset"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/cluster"
      requestBody: *rawBody
      responses: *appendResponses
  /v1/clients:
    post:
      operationId: issueClient
      summary: Get a fresh client ID, which may expire once it is idle
      parameters: [$ref: "#/components/parameters/timeout", $ref: "#/components/parameters/cluster"]
      responses: &clientResponses
        "200":
          description: Done.
          content: {application/json: {schema: {$ref: "#/components/schemas/Client"}}}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Refused"}
  /v1/clients/{id}:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
      - $ref: "#/components/parameters/timeout"
      - $ref: "#/components/parameters/cluster"
    get:
      operationId: lastSequence
      summary: The last sequence number saved under a client ID, linearizably, or 0
      responses: *clientResponses
    delete:
      operationId: retireClient
      summary: End a client ID for ever
      responses: *clientResponses
  /v1/cursors:
    get:
      operationId: listCursors
      summary: A page of the cursors that the user may use, linearizably
      parameters: &pageParameters
        - {name: page, in: query, schema: {$ref: "#/components/schemas/Number"}, description: The next_page of the last answer.}
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/cluster"
      responses:
        "200": &cursors
          description: The cursors. A listing has next_page unless this is its last.
          content:
            application/json:
              schema:
                type: object
                required: [cursors]
                properties: {cursors: {type: array, items: {$ref: "#/components/schemas/Cursor"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/cursors/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
      - $ref: "#/components/parameters/timeout"
      - $ref: "#/components/parameters/cluster"
    get:
      operationId: describeCursor
      summary: A cursor, linearizably
      responses:
        "200":
          description: The cursor.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cursor"}}}
        default: {$ref: "#/components/responses/Refused"}
    put:
      operationId: setCursor
      summary: Create a cursor, or put one anywhere in the log, in a new generation
      parameters:
        - {name: position, in: query, required: true, schema: {$ref: "#/components/schemas/Number"}}
        - &ifGeneration
          name: if_generation
          in: query
          description: The cursor's present generation. Without it, or with 0, a cursor can only be created.
          schema: {$ref: "#/components/schemas/Number"}
        - &ifPosition
          name: if_position
          in: query
          description: >-
            The cursor's present position, which is required with a generation other than 0. So a request that arrives late undoes no move.
            Give `any` for a cursor whose workers are moving it.
          schema: {type: string, pattern: "^([0-9]+|any)$"}
      responses: &cursorResponses
        "200":
          description: Saved. A cursor that was set has its generation here.
          content: {application/json: {schema: {type: object, required: [outcome]}}}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Refused"}
    delete:
      operationId: deleteCursor
      summary: Delete a cursor, which needs both of its conditions
      parameters: [*ifGeneration, *ifPosition]
      responses: *cursorResponses
  /v1/groups/{group}/workers/{worker}:
    parameters:
      - {name: group, in: path, required: true, schema: {type: string}}
      - {name: worker, in: path, required: true, schema: {type: string, maxLength: 64}}
      - {name: shards, in: query, required: true, schema: {type: integer, minimum: 1, maximum: 64}}
      - $ref: "#/components/parameters/timeout"
      - $ref: "#/components/parameters/cluster"
    put:
      operationId: claimShards
      summary: Renew a worker's lease, and get the cursors of its share of the group
      parameters:
        - {name: lease, in: query, schema: {type: string, default: 10s}, description: From 100ms to 1h.}
        - {name: position, in: query, schema: {$ref: "#/components/schemas/Number"}, description: Where new cursors start.}
      responses:
        "200": *cursors
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Refused"}
    delete:
      operationId: releaseShards
      summary: Free a worker's shards at once
      responses: *cursorResponses
  /v1/streams:
    get:
      operationId: listStreams
      summary: A page of the streams that the user may see, in the order of their names, with their next offsets, linearizably
      parameters: *namesParameters
      responses:
        "200":
          description: The streams, and next_page unless this is the last.
          content: {application/json: {schema: {type: object, required: [next_offsets]}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/read:
    get:
      operationId: read
      summary: Read entries, in the log's order, up to the end that the log had when the read began
      description: If the replica fails after the answer has begun, the connection breaks.
      parameters:
        - $ref: "#/components/parameters/stream"
        - $ref: "#/components/parameters/topic"
        - $ref: "#/components/parameters/partition"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/from_offset"
        - $ref: "#/components/parameters/from_time"
        - $ref: "#/components/parameters/from_end"
        - $ref: "#/components/parameters/last"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/skip_removed"
        - $ref: "#/components/parameters/linearizable"
        - name: stale
          in: query
          description: Accept the copy of a node that has had no leader for some seconds, or has stopped copying. It answers 503 otherwise.
          schema: {type: boolean}
        - name: backward
          in: query
          description: Give the latest entry first, and pass over removed ones. Only from and until bound such a read, and its next is the until to go on with.
          schema: {type: boolean}
        - {name: until, in: query, schema: {$ref: "#/components/schemas/Number"}, description: The index to stop before.}
        - {name: limit, in: query, schema: {$ref: "#/components/schemas/Number"}, description: The most entries to give.}
        - {name: limit_bytes, in: query, schema: {$ref: "#/components/schemas/Number"}, description: "Stop after the entry with which keys, values and headers reach so many bytes."}
        - {name: wait, in: query, schema: {type: string}, description: "If there is no entry to give, wait up to so long for one, such as 5s. At most 5m."}
        - {name: text, in: query, schema: {type: boolean}, description: "Give only the values, one a line. It needs HTTP/1.1."}
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/cluster"
      responses:
        "200":
          description: The entries.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Listing"}}
            application/x-ndjson: {} # Each line is an Entry. It needs HTTP/1.1.
            text/plain: {schema: {type: string}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/follow:
    get:
      operationId: follow
      summary: Read entries without end, as server-sent events
      description: |
        An event with no type has an Entry for data. Its ID is opaque, and says where to go on from. An event of type `place`, such as the
        first, gives only such an ID, and its data is an empty object. One of type `removed` gives a range that the read has passed over.
        An event of type `problem`, whose data is a Refusal, ends the stream: the replica can serve no more,
        or has had no leader for the timeout.
      parameters:
        - $ref: "#/components/parameters/stream"
        - $ref: "#/components/parameters/topic"
        - $ref: "#/components/parameters/partition"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/from_offset"
        - $ref: "#/components/parameters/from_time"
        - $ref: "#/components/parameters/from_end"
        - $ref: "#/components/parameters/last"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/skip_removed"
        - $ref: "#/components/parameters/linearizable"
        - {name: no_gaps, in: query, schema: {type: boolean}, description: "From the oldest entry, stop as gone if a later removal overtakes the stream, unless skip_removed is given."}
        - name: to_end
          in: query
          description: Stop at the present end of the log, with an event of type `end`. It is a read that can be resumed on any replica.
          schema: {type: boolean}
        - name: Last-Event-ID
          in: header
          description: Go on after this event, whatever the parameters say. An ID from another history gets 409.
          schema: {type: string}
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/cluster"
      responses:
        "200": {description: The events., content: {text/event-stream: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/end:
    get:
      operationId: end
      summary: Where the log and some streams end, linearizably
      parameters:
        - $ref: "#/components/parameters/stream"
        - $ref: "#/components/parameters/topic"
        - $ref: "#/components/parameters/partition"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/cluster"
      responses:
        "200":
          description: Figures from one instant.
          content: {application/json: {schema: {$ref: "#/components/schemas/End"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/hash:
    get:
      operationId: hash
      summary: A hash of some entries in this replica's own copy
      parameters:
        - $ref: "#/components/parameters/from"
        - {name: until, in: query, required: true, schema: {$ref: "#/components/schemas/Number"}}
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/cluster"
      responses:
        "200":
          description: The hash, which is the same on every replica that has the same entries.
          content: {application/json: {schema: {$ref: "#/components/schemas/Hash"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/status:
    get:
      operationId: status
      summary: This replica's view of itself and of the cluster
      parameters: [$ref: "#/components/parameters/timeout", $ref: "#/components/parameters/cluster"]
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/openapi.yaml:
    get:
      operationId: describe
      summary: This description
      responses:
        "200": {description: OpenAPI., content: {application/yaml: {}}}
  /healthz:
    get:
      operationId: health
      summary: Whether the process works at all
      responses: &probeResponses
        "200": {description: It is so., content: {text/plain: {schema: {type: string}}}}
        "503": {$ref: "#/components/responses/Refused"}
  /readyz:
    get:
      operationId: readiness
      summary: Whether the replica has caught up and is in touch with a leader
      parameters:
        - {name: filled, in: query, description: Also require that it has no older log to fill in., allowEmptyValue: true, schema: {type: string}}
      responses: *probeResponses
  /metrics:
    get:
      operationId: metrics
      summary: Prometheus metrics
      responses:
        "200": {description: The metrics., content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Refused"}
components:
  securitySchemes:
    user: {type: http, scheme: basic}
    token: {type: http, scheme: bearer, bearerFormat: JWT}
  parameters:
    timeout:
      name: timeout
      in: query
      description: How long to go on trying, such as 500ms or 1m. At most 5m.
      schema: {type: string, default: 10s}
    cluster:
      name: Tideline-Cluster
      in: header
      description: The history that the client has seen, from the header of this name in any answer. Another gives 409.
      schema: {type: string}
    stream:
      name: stream
      in: query
      description: Repeat it for several streams. A read that names none is of the whole log.
      schema: {type: array, maxItems: 1024, items: {type: string}}
    topic:
      name: topic
      in: query
      description: >-
        Read all of its partitions, and any that are added. Repeat it for several topics. A topic of several partitions
        cannot be named as a stream.
      schema: {type: array, maxItems: 1024, items: {type: string}}
    partition:
      name: partition
      in: query
      description: Read only this partition of each topic. It may be repeated.
      schema: {type: array, maxItems: 1024, items: {type: integer, minimum: 0}}
    prefix:
      name: prefix
      in: query
      description: In place of stream and topic, read every stream whose name begins so, new ones included.
      schema: {type: string, minLength: 1}
    cursor:
      name: cursor
      in: query
      description: Start at this cursor. If it is a shard of a group, read only that shard's streams.
      schema: {type: string}
    key: {name: key, in: query, schema: {type: string}}
    lines:
      name: lines
      in: query
      description: >-
        Save one entry for each line, all together, in UTF-8 and without a byte order mark or the LF or CRLF. It is the default
        for NDJSON, whose lines must be JSON or blank. Blank ones are skipped.
      schema: {type: boolean}
    client: {name: client, in: query, schema: {type: string, minLength: 1}}
    sequence: {name: sequence, in: query, schema: {type: integer, format: int64, minimum: 1}}
    remember: {name: remember, in: query, schema: {type: integer, minimum: 0, maximum: 1024}}
    idempotency_key:
      name: Idempotency-Key
      in: header
      description: >-
        Makes the request safe to repeat, in place of client and sequence. A user's key is kept for a day, or for five minutes
        if there are too many. With other contents it gets 422.
      schema: {type: string, minLength: 1}
    traceparent:
      name: traceparent
      in: header
      description: >-
        Saved, with tracestate, as a header of each entry that has none, unless it is malformed or would take the append over
        a limit. A repeat may have another.
      schema: {type: string}
    if_next_offset:
      name: if_next_offset
      in: query
      description: Save only if the stream, or the partition that is named, has exactly this many entries.
      schema: {$ref: "#/components/schemas/Number"}
    from:
      name: from
      in: query
      description: The index to start at, or the next of an earlier answer. The default is the oldest entry that has not been deleted.
      schema: {$ref: "#/components/schemas/Number"}
    from_offset:
      name: from_offset
      in: query
      description: The offset to start at, in the only stream or partition named.
      schema: {$ref: "#/components/schemas/Number"}
    from_time:
      name: from_time
      in: query
      description: The time to start at, in RFC 3339 or in milliseconds since 1970. Name one stream or topic, or none.
      schema: {type: string}
    from_end: {name: from_end, in: query, description: Start after the latest entry., schema: {type: boolean}}
    last:
      name: last
      in: query
      description: Start with the last so many entries, or with all that are left, and pass over removed ones.
      schema: {$ref: "#/components/schemas/Number"}
    next_offsets:
      name: next_offsets
      in: query
      description: >-
        Have the receipt say where the append left each of its streams. Unless it has only one, or a condition on each,
        the entries are read back for that, which needs the right to read them.
      schema: {type: boolean}
    wait_for_turn:
      name: wait
      in: query
      description: >-
        How long a numbered append may wait for the one before it, such as 1s, within half of the timeout. It is then refused as busy,
        and never for a sequence_gap. So a client can have several on their way.
      schema: {type: string}
    skip_removed:
      name: skip_removed
      in: query
      description: Pass over entries that were deleted or have expired, and report them. A read from the oldest entry does so unasked, unless delete_old overtakes it.
      schema: {type: boolean}
    linearizable:
      name: linearizable
      in: query
      description: Include every append that was acknowledged before the read began.
      schema: {type: boolean}
  responses:
    Refused:
      description: The request changed nothing, and never will.
      content: {application/json: {schema: {$ref: "#/components/schemas/Refusal"}}}
    Unknown:
      description: >-
        The request may have taken effect, or may yet. Repeat it with the same client and sequence, unless the reason is
        unchecked. Then the log no longer remembers what that number was used for, and only a read can tell.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [outcome, reason, detail]
            properties:
              outcome: {type: string, enum: [unknown]}
              reason: {type: string, enum: [unknown, unchecked]}
              detail: {type: string}
  schemas:
    Number: {type: integer, format: int64, minimum: 0}
    Append:
      type: object
      additionalProperties: false
      description: It has entries, moves or both. Moves alone take none of the other fields.
      properties:
        entries: {type: array, items: {$ref: "#/components/schemas/Record"}}
        moves: {type: array, maxItems: 64, items: {$ref: "#/components/schemas/Move"}}
        if:
          type: array
          description: Save only if each of these streams has exactly so many entries.
          items:
            type: object
            additionalProperties: false
            required: [stream, next_offset]
            properties: {stream: {type: string}, next_offset: {$ref: "#/components/schemas/Number"}}
        client: {type: string, description: With a sequence number it makes the request safe to repeat.}
        sequence: {type: integer, format: int64, minimum: 1, description: "From 1, without gaps."}
        remember: {type: integer, minimum: 0, maximum: 1024, description: "How many of the client's indexes to keep, from 5 to 1024."}
    Move:
      type: object
      description: Advance a cursor with the append, which is refused unless the cursor is at from, in this generation.
      additionalProperties: false
      required: [cursor, generation, from, to]
      properties:
        cursor: {type: string}
        generation: {$ref: "#/components/schemas/Number"}
        from: {$ref: "#/components/schemas/Number"}
        to: {$ref: "#/components/schemas/Number"}
        selection: {type: string, description: "A digest of the streams that were read. A read gives it until a move has bound the cursor to them, and until then a move needs it. With `any` a move binds nothing."}
    Cursor:
      type: object
      additionalProperties: false
      required: [name, position, generation, lag]
      properties:
        name: {type: string}
        position: {$ref: "#/components/schemas/Number"}
        generation: {$ref: "#/components/schemas/Number"}
        lag: {$ref: "#/components/schemas/Number"}
        shards: {type: integer, description: "If it is a shard of a group, how many that has."}
        worker: {type: string, description: Who last claimed it.}
    Record:
      type: object
      description: >-
        It names a stream, or a topic and perhaps a partition. A key or value is given as text, or as any other JSON, which is saved
        as its text without white space, or in base64, or not at all, which means null.
      additionalProperties: false
      properties:
        stream: &name {type: string, minLength: 1, maxLength: 255}
        topic: *name
        partition: {type: integer, minimum: 0}
        time: &time {type: integer, format: int64, description: Milliseconds since 1970. The default is now.}
        key: &json {nullable: true}
        key_base64: &binary {type: string, format: byte}
        value: *json
        value_base64: *binary
        headers: &headers {type: array, items: {$ref: "#/components/schemas/Header"}}
    Entry:
      type: object
      description: A saved record. Bytes are given as text if they are UTF-8, and otherwise in base64.
      additionalProperties: false
      required: [index, offset, stream, time]
      properties:
        index: {$ref: "#/components/schemas/Number"}
        offset: {$ref: "#/components/schemas/Number"}
        stream: *name
        time: *time
        key: &text {type: string, nullable: true}
        key_base64: *binary
        value: *text
        value_base64: *binary
        headers: *headers
    Header:
      type: object
      additionalProperties: false
      required: [name]
      properties: {name: {type: string}, value: *json, value_base64: *binary}
    Receipt:
      type: object
      description: The place of the first entry. The others follow it in the log without a gap. Moves alone get only the outcome.
      additionalProperties: false
      required: [outcome]
      properties:
        outcome: {type: string, enum: [saved]}
        index: {$ref: "#/components/schemas/Number"}
        offset: {$ref: "#/components/schemas/Number"}
        stream: {type: string, description: "The partition that was chosen for the first entry, if one was. A repeat leaves it out."}
        repeat: {type: boolean, description: "Present if an earlier try had saved the append, so that this one added nothing."}
        next_offsets: {type: object, additionalProperties: {$ref: "#/components/schemas/Number"}, description: "By stream, if they were asked for."}
        detail: {type: string, description: "Why next_offsets is missing, though it was asked for. The append is saved all the same."}
    Topic:
      type: object
      additionalProperties: false
      required: [name, partitions, settings]
      properties:
        name: {type: string}
        partitions: {type: array, items: {$ref: "#/components/schemas/Partition"}}
        settings: {type: object, additionalProperties: {type: string}}
    Partition:
      type: object
      additionalProperties: false
      required: [stream, first_offset, next_offset]
      properties:
        stream: {type: string}
        first_offset: {$ref: "#/components/schemas/Number"}
        next_offset: {$ref: "#/components/schemas/Number"}
    Topics:
      type: object
      additionalProperties: false
      required: [topics]
      properties:
        topics: {type: array, items: {$ref: "#/components/schemas/Topic"}}
        next_page: {type: string}
    Refusal:
      type: object
      additionalProperties: false
      required: [outcome, reason, detail]
      properties:
        outcome: {type: string, enum: [refused]}
        reason:
          type: string
          enum: [invalid, unauthenticated, denied, forbidden, over_quota,
                 sequence_gap, sequence_conflict, wrong_cluster, client_retired, gone, condition_failed, too_large,
                 not_issued, beyond_the_end, busy, unavailable, disk_full,
                 no_topic, topic_exists, no_key, no_cursor, cursor_changed, stream_ended, overtaken, bad_setting, not_found, unsupported, idempotency_key_reused]
        detail: {type: string, description: For people.}
        stream: {type: string, description: With condition_failed.}
        next_offset: {$ref: "#/components/schemas/Number"}
        last_sequence: {$ref: "#/components/schemas/Number"}
        end: {$ref: "#/components/schemas/Number"}
        unsure: {type: boolean, description: "With gone: the read may have lost nothing, but what could show that is deleted too."}
        cursor: {type: string, description: "With cursor_changed, as are its true position and generation, which is 0 if it does not exist."}
        position: {$ref: "#/components/schemas/Number"}
        generation: {$ref: "#/components/schemas/Number"}
    Client:
      type: object
      additionalProperties: false
      required: [client]
      properties:
        client: {type: string}
        last_sequence: {$ref: "#/components/schemas/Number"}
        retired: {type: boolean}
    Listing:
      type: object
      description: |
        There is more to read, from next, while next is less than end. Until a read from a time has given an entry, its next is
        no index but a number of 2^52 or more, which stands for that time. A backward read has more, until next, while next is above its from.
      additionalProperties: false
      required: [cluster, entries, next, end]
      properties:
        cluster: {type: string}
        entries: {type: array, items: {$ref: "#/components/schemas/Entry"}}
        next: {$ref: "#/components/schemas/Number"}
        end: {$ref: "#/components/schemas/Number"}
        move: {$ref: "#/components/schemas/Move"} # From a cursor: the move past these entries.
        removed:
          type: object
          description: The range of indexes within which removed entries were passed over, if any were.
          additionalProperties: false
          required: [from, until]
          properties:
            from: {$ref: "#/components/schemas/Number"}
            until: {$ref: "#/components/schemas/Number"}
    End:
      type: object
      additionalProperties: false
      required: [end, next_offsets, revision]
      properties:
        revision: {type: string, description: "It stands for all that the log has had so far, changes of settings included."}
        end: {$ref: "#/components/schemas/Number"}
        next_offsets: {type: object, additionalProperties: {$ref: "#/components/schemas/Number"}}
    Hash:
      type: object
      additionalProperties: false
      required: [node, from, until, sha256]
      properties:
        node: {type: integer}
        from: {$ref: "#/components/schemas/Number"}
        until: {$ref: "#/components/schemas/Number"}
        sha256: {type: string}
        removed: {type: string, description: "Stands for the indexes that were removed, if any. Compare only hashes that agree on it."}
    Status:
      type: object
      additionalProperties: false
      required: [cluster, id, role, standing, term, leader, members, entries]
      properties:
        cluster: {type: string}
        id: {type: integer}
        role: {type: string, enum: [leader, follower, candidate, learner, relay]}
        standing: {type: string, enum: [proven, unproven, lost], description: How far its disk is trusted.}
        term: {$ref: "#/components/schemas/Number"}
        leader: {type: integer, description: 0 if it is not in touch with one.}
        zone: {type: string}
        source: {type: integer, description: "What a relay copies from, or 0."}
        relays: {$ref: "#/components/schemas/Status/properties/members"}
        members:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              id: {type: integer}
              addr: {type: string}
              kafka: {type: string}
              http: {type: string}
              voter: {type: boolean}
        entries: {$ref: "#/components/schemas/Number"}
        streams: {$ref: "#/components/schemas/Number"}
        clients: {$ref: "#/components/schemas/Number"}
        missing_bytes: {$ref: "#/components/schemas/Number"}
        first_local_segment: {$ref: "#/components/schemas/Number"}
        archived_segments: {$ref: "#/components/schemas/Number"}
        archive:
          type: object
          properties:
            stall: {type: string, description: Why its last upload or read-back failed.}
            lag_seconds: {type: integer, nullable: true, description: "The age of the oldest change that a restore would lose. It is null but at the leader, and there if that change is from before its start."}
            segments: {$ref: "#/components/schemas/Number"}
            unscrubbed_segments: {$ref: "#/components/schemas/Number"}
            damaged_segments: {type: array, items: {type: integer}}
        room:
          type: object
          description: What its disk has left. Left out by a node that keeps no log.
          properties:
            free_bytes: {$ref: "#/components/schemas/Number"}
            lasts_seconds: {type: integer, format: int64, description: How long that lasts at the recent pace. Left out if it is not falling.}
            low: {type: boolean, description: "It lasts under an hour, or would hold under four segments."}
        disk_full: {type: boolean}
        disk_rationed: {type: boolean}
        release: {type: string, description: "Of the node's program, such as 0.2.0."}
        format: {type: integer, description: "The cluster's, as far as the node knows."}
        newest_format: {type: integer, description: "The newest that its release knows. While that is higher, an upgrade has yet to be finalized."}
        unconfirmed_resumes: {$ref: "#/components/schemas/Number"}
        absent_voters: {type: array, items: {type: integer}, description: The voters that it is not in touch with.}
        waiting:
          type: object
          description: Why it has no leader that can commit. Left out unless it is waiting.
          properties:
            cause: {type: string, enum: [no_majority, majority_lost, founder_away, holder_away, voter_away, lost_disk_held_more]}
            for: {type: array, items: {type: integer}}
            resumable: {type: boolean, description: "Whether `tideline resume` can end the wait."}
            detail: {type: string}
