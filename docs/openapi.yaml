openapi: 3.1.0
info:
  title: Tidemark HTTP API
  version: "1"
  description: The routes for consumers. http-api.md and consumer-groups.md explain them, and list the routes for operators.
security: [{apiKey: []}]
paths:
  /v1/events:
    get:
      operationId: streamEvents
      summary: Streams changes, one JSON object per line. The last line of a failed stream is an Error.
      parameters:
        - {name: shard, in: query, schema: {type: array, items: {type: integer}}}
        - {name: table, in: query, schema: {type: array, items: {type: string}}}
        - name: select
          in: query
          content: {application/json: {schema: {$ref: "#/components/schemas/Select"}}}
        - name: from
          in: query
          description: earliest, latest, snapshot, or one token or cursor per shard
          schema: {type: array, items: {type: string}}
        - {name: require_tables, in: query, schema: {type: boolean}}
        - {name: keys_only, in: query, schema: {type: boolean}}
        - {name: int64, in: query, schema: {type: string, enum: [number, string]}}
      responses:
        "200":
          description: The stream
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Event"}}
            text/event-stream: {schema: {type: string}}
        default: &error
          description: An error
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  /v1/read:
    post:
      operationId: readRows
      summary: Reads rows of one table, or with `reads` of several, at or after a token.
      parameters:
        - {name: int64, in: query, schema: {type: string, enum: [number, string]}}
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [token]
              properties:
                token: {type: string}
                timeout_ms: {type: integer, default: 5000}
                table: {type: string}
                keys: {type: array, items: {type: object}}
                where: {type: object}
                columns: {type: array, items: {type: string}}
                reads: {type: array, items: {$ref: "#/components/schemas/Read"}}
      responses:
        "200":
          description: "`rows` for one table, or `results` for `reads`"
          content:
            application/json:
              schema:
                type: object
                required: [token, node]
                properties:
                  token: {type: string}
                  node: {type: string}
                  rows: {$ref: "#/components/schemas/Rows"}
                  results:
                    type: array
                    items: {type: object, properties: {rows: {$ref: "#/components/schemas/Rows"}}}
        default: *error
  /v1/wait:
    post:
      operationId: waitForPosition
      summary: Finds a MySQL server that shows a token, or a shard's GTID.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {token: {type: string}, shard: {type: integer}, gtid: {type: string}, timeout_ms: {type: integer}}
      responses:
        "200":
          description: The server
          content:
            application/json:
              schema: {type: object, properties: {token: {type: string}, mysql_address: {type: string}}}
        default: *error
  /v1/token:
    post:
      operationId: getCurrentToken
      summary: Returns a token that covers every acknowledged write of a shard.
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [shard], properties: {shard: {type: integer}, timeout_ms: {type: integer}}}
      responses:
        "200":
          description: The token
          content: {application/json: {schema: {type: object, properties: {token: {type: string}}}}}
        default: *error
  /v1/tables/{table}:
    get:
      operationId: describeTable
      parameters:
        - {name: table, in: path, required: true, description: DATABASE.TABLE, schema: {type: string}}
        - {name: shard, in: query, schema: {type: integer}}
      responses:
        "200":
          description: The table's columns and key
          content: {application/json: {schema: {$ref: "#/components/schemas/Table"}}}
        default: *error
  /v1/throttle:
    get:
      operationId: checkThrottle
      parameters:
        - {name: shard, in: query, required: true, schema: {type: integer}}
      responses:
        "200": {description: A batch job may write}
        default: *error
  /v1/groups:
    get:
      operationId: listGroups
      parameters:
        - {name: shard, in: query, schema: {type: integer}}
      responses: &groups
        "200":
          description: One status per group and shard
          content: {application/json: {schema: {$ref: "#/components/schemas/GroupReport"}}}
        default: *error
  /v1/groups/heartbeat:
    post:
      operationId: sendHeartbeat
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [group, member]
              properties:
                group: {type: string}
                member: {type: string}
                tables: {type: array, items: {type: string}}
                select: {$ref: "#/components/schemas/Select"}
                from: {type: string, enum: [earliest, latest, snapshot]}
      responses: *groups
  /v1/groups/commit:
    post:
      operationId: commitOffset
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [group, member, shard, epoch, offset]
              properties:
                group: {type: string}
                member: {type: string}
                shard: {type: integer}
                epoch: {type: integer}
                offset: {type: string}
      responses: &status
        "200":
          description: The shard's status
          content: {application/json: {schema: {$ref: "#/components/schemas/GroupStatus"}}}
        default: *error
  /v1/groups/release:
    post:
      operationId: releaseShard
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [group, member, shard, epoch]
              properties:
                group: {type: string}
                member: {type: string}
                shard: {type: integer}
                epoch: {type: integer}
                offset: {type: string}
      responses: *status
  /v1/groups/leave:
    post:
      operationId: leaveGroup
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [group, member]
              properties:
                group: {type: string}
                member: {type: string}
      responses: *groups
  /v1/groups/reset:
    post:
      operationId: resetGroup
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [group, to]
              properties:
                group: {type: string}
                to: {type: string}
                shard: {type: integer}
                dry_run: {type: boolean}
      responses: *groups
  /v1/groups/set-tables:
    post:
      operationId: setGroupTables
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [group]
              properties:
                group: {type: string}
                tables: {type: array, items: {type: string}}
                select: {$ref: "#/components/schemas/Select"}
      responses: *groups
  /v1/groups/backfill:
    post:
      operationId: backfillTable
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [group, table]
              properties:
                group: {type: string}
                table: {type: string}
      responses: *groups
  /v1/groups/pause:
    post:
      operationId: pauseGroup
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [group]
              properties:
                group: {type: string}
      responses: *groups
  /v1/groups/resume:
    post:
      operationId: resumeGroup
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [group]
              properties:
                group: {type: string}
      responses: *groups
  /v1/groups/skip:
    post:
      operationId: skipEvent
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [group, token]
              properties:
                group: {type: string}
                token: {type: string}
      responses: *groups
  /v1/groups/delete:
    post:
      operationId: deleteGroup
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [group]
              properties:
                group: {type: string}
      responses: *groups
components:
  securitySchemes:
    apiKey: {type: http, scheme: bearer}
  schemas:
    Row:
      description: Column names and values, as in data-types.md; null for an absent row
      type: [object, "null"]
    Rows: {type: array, items: {$ref: "#/components/schemas/Row"}}
    Read:
      type: object
      required: [table]
      properties:
        table: {type: string}
        keys: {type: array, items: {type: object}}
        where: {type: object}
        columns: {type: array, items: {type: string}}
    Select:
      type: array
      items:
        type: object
        required: [table]
        properties:
          table: {type: string}
          where: {type: object}
          changed: {type: array, items: {type: string}}
          columns: {type: array, items: {type: string}}
    Event:
      type: object
      required: [token, op]
      properties:
        token: {type: string}
        op: {type: string, enum: [c, u, d, r, t, ddl, cascade, heartbeat]}
        key: {$ref: "#/components/schemas/Row"}
        before: {$ref: "#/components/schemas/Row"}
        after: {$ref: "#/components/schemas/Row"}
        ddl: {type: [string, "null"]}
        cursor: {type: string, description: Present while a snapshot runs}
        progress: {$ref: "#/components/schemas/Progress"}
        source:
          type: object
          properties:
            shard: {type: integer}
            db: {type: string}
            table: {type: [string, "null"]}
            gtid: {type: [string, "null"]}
            ts_ms: {type: integer, format: int64}
        transaction:
          type: [object, "null"]
          properties:
            id: {type: [string, "null"]}
            total_order: {type: integer}
            event_count: {type: integer}
    Progress:
      type: object
      properties:
        row_count: {type: integer, format: int64}
        estimated_row_count: {type: integer, format: int64}
    Table:
      type: object
      properties:
        table: {type: string}
        shard: {type: integer}
        key: {type: array, items: {type: string}}
        columns:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              type: {type: string}
              unsigned: {type: boolean}
              nullable: {type: boolean}
              precision: {type: integer}
              scale: {type: integer}
    GroupStatus:
      type: object
      properties:
        group: {type: string}
        shard: {type: integer}
        owner: {type: [string, "null"]}
        epoch: {type: integer, format: int64}
        offset: {type: [string, "null"]}
        release_requested: {type: boolean}
        member_count: {type: integer}
        lag_transactions: {type: [integer, "null"], format: int64}
        lag_ms: {type: [integer, "null"], format: int64}
        tables: {type: [array, "null"], items: {type: string}}
        select: {$ref: "#/components/schemas/Select"}
        former_offset: {type: string}
        reset_time_ms: {type: [integer, "null"], format: int64}
        snapshot: {$ref: "#/components/schemas/Progress"}
        control:
          type: object
          properties:
            paused: {type: boolean}
            skipped_tokens: {type: array, items: {type: string}}
    GroupReport:
      type: object
      properties:
        groups: {type: array, items: {$ref: "#/components/schemas/GroupStatus"}}
        unavailable_shards: {type: array, items: {type: integer}}
        failed_shards:
          type: array
          items: {type: object, properties: {shard: {type: integer}, code: {type: string}, message: {type: string}}}
    Error:
      type: object
      properties:
        error:
          type: object
          properties: {code: {type: string}, message: {type: string}, retryable: {type: boolean}}
