openapi: 3.1.0
info:
  title: Tieline
  version: "1"
  description: >-
    Every node serves these paths. The application defines the collections, event fields and view types, and
    GET /v1/cluster lists them. A node without TLS needs no token.
servers:
  - url: /
security:
  - token: []
paths:
  /v1/{collection}:
    post:
      operationId: postEvents
      summary: Save events, each exactly once. Needs the role ingest.
      parameters:
        - {name: collection, in: path, required: true, schema: {type: string}, example: readings}
        - {name: feed, in: query, schema: {type: string}, description: The gateway's name.}
        - name: feed_token
          in: query
          schema: {type: string}
          description: Every current event that the feed had on receiving this token is acknowledged or in this body.
        - {name: backfill, in: query, schema: {type: boolean, default: false}, description: The events yield to current ones.}
      requestBody:
        description: At most 16 MiB of UTF-8 and 1,000,000 events. A feed may send no body.
        content:
          application/json:
            schema: {type: array, items: {$ref: "#/components/schemas/Event"}}
          application/x-ndjson:
            schema: {type: string}
          text/csv:
            schema: {type: string}
      responses:
        "200": {$ref: "#/components/responses/IngestResult"}
        "422": {$ref: "#/components/responses/IngestResult"}
        "503":
          description: Some events need a retry. With a problem body, all do.
          headers:
            Retry-After: {schema: {type: integer}}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/IngestResult"}
            application/problem+json:
              schema: {$ref: "#/components/schemas/Problem"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/views/{type}/{id}:
    get:
      operationId: getView
      summary: Read the node's copy of a view. Needs the role viewer.
      parameters:
        - $ref: "#/components/parameters/Type"
        - $ref: "#/components/parameters/Id"
        - {name: min_version, in: query, schema: {type: integer, format: int64, minimum: 0}, description: Wait up to 1 s for this version.}
      responses:
        "200":
          description: The copy. It may be stale.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/View"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/views/{type}:
    get:
      operationId: listViews
      summary: List views in id order. Needs the role viewer.
      parameters:
        - $ref: "#/components/parameters/Type"
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 100}, description: "A page has at most 1,000 views."}
        - {name: cursor, in: query, schema: {type: string}, description: The previous page's next_cursor.}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ViewPage"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/explain/{type}/{id}:
    get:
      operationId: explainView
      summary: Find the input, link or feed that makes a view stale or degraded. Needs the role viewer.
      parameters:
        - $ref: "#/components/parameters/Type"
        - $ref: "#/components/parameters/Id"
      responses:
        "200":
          description: The node's copy, and the view as its owner sees it.
          content:
            application/json:
              schema:
                type: object
                required: [copy, path, owner]
                properties:
                  copy: {$ref: "#/components/schemas/View"}
                  path: {type: array, items: {type: string}, description: The nodes up to the owner; empty if it is unreachable.}
                  owner: {$ref: "#/components/schemas/Finding"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/queries/{id}:
    get:
      operationId: runQuery
      summary: List the actors that match one of the application's queries, worst first. Needs the role viewer.
      parameters:
        - name: id
          in: path
          required: true
          schema: {type: string}
          description: The grid has outages, overloads, unreachable_transformers, missing_meters, transformers and meters.
        - {name: view, in: query, schema: {type: string}, description: "Only this type/id and the actors below it."}
        - {name: search, in: query, schema: {type: string, maxLength: 128}, description: "Only ids that contain this text, ignoring case."}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 100}, description: A page has at most 1000 matches.}
        - {name: cursor, in: query, schema: {type: string}, description: The next_cursor of the previous page.}
      responses:
        "200":
          description: One page, from the partitions that answered.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/QueryPage"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/feeds:
    get:
      operationId: listFeeds
      summary: List the feeds. Needs the role viewer.
      responses:
        "200":
          description: The feeds of the partitions that answered, by name.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/FeedReport"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/feeds/{id}:
    delete:
      operationId: retireFeed
      summary: Retire a feed, so that its sources count as silent. Needs the role admin.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}, description: The feed's name.}
      responses:
        "200":
          description: The feed as it was in the partitions that have retired it. Repeat the request until unreachable_sites is empty.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/FeedReport"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sites:
    get:
      operationId: listSites
      summary: Measure the links between all sites. Needs the role viewer.
      responses:
        "200":
          description: One element per site.
          content:
            application/json:
              schema:
                type: object
                required: [sites]
                properties:
                  sites:
                    type: array
                    items:
                      type: object
                      required: [name, round_trip_ms]
                      properties:
                        name: {type: string}
                        round_trip_ms:
                          type: [object, "null"]
                          description: By other site, null for one that did not answer within 800 ms. Null if this node cannot reach the site.
                          additionalProperties: {type: [integer, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/readings/{type}/{id}:
    get:
      operationId: listReadings
      summary: List the stored events of a source, in the order in which they were saved. Needs the role viewer.
      parameters:
        - $ref: "#/components/parameters/Type"
        - $ref: "#/components/parameters/Id"
        - {name: from_unix_ms, in: query, schema: {type: integer, format: int64, minimum: 0}, description: "The lowest saved_unix_ms."}
        - {name: to_unix_ms, in: query, schema: {type: integer, format: int64, minimum: 0}, description: "The highest saved_unix_ms."}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 1000}, description: "At most 10,000 are listed."}
        - {name: cursor, in: query, schema: {type: string}, description: The next_cursor of the previous page.}
      responses:
        "200":
          description: One page. Together, the pages have every retained event that was acknowledged before the first request.
          content:
            application/json:
              schema:
                type: object
                required: [readings, retained_from_unix_ms, next_cursor, unreachable_sites]
                properties:
                  readings:
                    type: array
                    description: Each event as it was posted, with saved_unix_ms.
                    items: {$ref: "#/components/schemas/Event"}
                  retained_from_unix_ms: {type: integer, format: int64, description: Events that were saved earlier may be missing from this page and the earlier ones.}
                  next_cursor: {type: [string, "null"]}
                  unreachable_sites: {type: array, items: {type: string}, description: "Empty, because an unreachable owner gives 503."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/inputs/{type}/{id}:
    get:
      operationId: listInputs
      summary: List the actors that a view links directly. Needs the role viewer.
      parameters:
        - $ref: "#/components/parameters/Type"
        - $ref: "#/components/parameters/Id"
        - {name: limit, in: query, schema: {type: integer, minimum: 0, default: 100}, description: "At most 10,000 are listed."}
      responses:
        "200":
          description: The first inputs, views before sources, and the number of all.
          content:
            application/json:
              schema:
                type: object
                required: [inputs, input_count]
                properties:
                  inputs: {type: array, items: {type: string}}
                  input_count: {type: integer}
        default: {$ref: "#/components/responses/Problem"}
  /v1/events:
    get:
      operationId: listEvents
      summary: Read or follow the event log, which docs/events.md describes. Needs the role viewer.
      parameters:
        - $ref: "#/components/parameters/Scope"
        - {name: type, in: query, schema: {type: string}, description: "Event types, separated by commas."}
        - {name: view_type, in: query, schema: {type: string}, description: "Actor types, separated by commas."}
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/To"
        - {name: order, in: query, schema: {enum: [oldest_first, newest_first], default: oldest_first}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 100}, description: "At most 10,000 are listed."}
        - {name: cursor, in: query, schema: {type: string}, description: The next_cursor of the previous page.}
        - {name: wait_ms, in: query, schema: {type: integer, minimum: 0, maximum: 30000}, description: How long to hold an empty page.}
      responses:
        "200":
          description: One page. Together, the pages have each event once, or one of them has gap.
          content:
            application/json:
              schema:
                type: object
                required: [events, next_cursor, has_more, gap, unreachable_sites]
                properties:
                  events: {type: array, items: {$ref: "#/components/schemas/RecordedEvent"}}
                  next_cursor: {type: string}
                  has_more: {type: boolean}
                  gap: {type: boolean}
                  unreachable_sites: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/history/{type}/{id}:
    get:
      operationId: listSamples
      summary: List a field's minimum, mean and maximum per step, by default for the last hour. Needs the role viewer.
      parameters:
        - $ref: "#/components/parameters/Type"
        - $ref: "#/components/parameters/Id"
        - {name: field, in: query, required: true, schema: {type: string}, example: power_w}
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/To"
        - {name: step_ms, in: query, schema: {type: integer, format: int64, minimum: 1}, description: "Rounded up to a multiple of the view's interval. The range has at most 10,080 steps."}
        - {name: format, in: query, schema: {enum: [json, csv], default: json}}
      responses:
        "200":
          description: Each step from the first recorded one to the last. A stale one has no values.
          content:
            text/csv:
              schema: {type: string}
            application/json:
              schema:
                type: object
                required: [view, field, step_ms, samples, retained_from_unix_ms, unreachable_sites]
                properties:
                  view: {type: string}
                  field: {type: string}
                  step_ms: {type: integer, format: int64}
                  samples:
                    type: array
                    items:
                      type: object
                      required: [unix_ms, min, mean, max, status]
                      properties:
                        unix_ms: {type: integer, format: int64, description: The start of the step.}
                        min: {type: [integer, "null"], format: int64}
                        mean: {type: [integer, "null"], format: int64}
                        max: {type: [integer, "null"], format: int64}
                        status: {type: string, enum: [fresh, degraded, stale], description: The worst in the step.}
                  retained_from_unix_ms: {type: integer, format: int64}
                  unreachable_sites: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/reports/reliability:
    get:
      operationId: getReliability
      summary: Compute the indices of IEEE 1366 for the interruptions that start in a range. Needs the role viewer.
      parameters:
        - $ref: "#/components/parameters/Scope"
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/To"
        - {name: sustained_after_ms, in: query, schema: {type: integer, format: int64, minimum: 0, default: 300000}}
      responses:
        "200":
          description: An index is null if its divisor is 0. Unreachable sites count neither interruptions nor meters.
          content:
            application/json:
              schema:
                type: object
                required: [saidi_minutes, saifi, caidi_minutes, maifi, unknown_meter_minutes, meter_count, unreachable_sites]
                properties:
                  view: {type: [string, "null"]}
                  from_unix_ms: {type: integer, format: int64}
                  to_unix_ms: {type: integer, format: int64}
                  saidi_minutes: {type: [number, "null"]}
                  saifi: {type: [number, "null"]}
                  caidi_minutes: {type: [number, "null"]}
                  maifi: {type: [number, "null"]}
                  unknown_meter_minutes: {type: number}
                  meter_count: {type: integer}
                  interruption_meter_minutes: {type: number}
                  sustained_count: {type: integer, format: int64}
                  momentary_count: {type: integer, format: int64}
                  unclassified_count: {type: integer, format: int64}
                  retained_from_unix_ms: {type: integer, format: int64}
                  unreachable_sites: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rules:
    get:
      operationId: listRules
      summary: List the load-shedding rules and their states, which docs/rules.md describes. Needs the role viewer.
      parameters:
        - {name: rule, in: query, schema: {type: string}}
        - {name: view, in: query, schema: {type: string}}
        - {name: cursor, in: query, schema: {type: string}, description: The next_cursor of the previous page.}
        - {name: state, in: query, schema: {type: string, enum: [all, shed, unknown, awaiting_restore, holding, blocked, inhibited, pending, undelivered]}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 10000}, description: "At most 10,000 are listed."}
      responses:
        "200":
          description: The rules by name, without their webhooks. Those of unreachable sites are missing.
          content:
            application/json:
              schema:
                type: object
                required: [rules, removed_rules, wildcard_rules, inhibits, unreachable_sites, next_cursor]
                properties:
                  rules: {type: array, items: {type: object}}
                  removed_rules: {type: array, items: {type: object}, description: "Removed rules whose load may still be shed."}
                  wildcard_rules: {type: array, items: {type: object}}
                  inhibits: {type: array, items: {type: object}}
                  next_cursor: {type: [string, "null"]}
                  unreachable_sites: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rules/inhibit:
    post:
      operationId: inhibitAllRules
      summary: Stop all rules from deciding. Needs the role dispatcher.
      requestBody: {$ref: "#/components/requestBodies/RuleAction"}
      responses:
        "200":
          description: It is in force in every site. Otherwise a 503 problem has unreachable_sites.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rules/release:
    post:
      operationId: releaseAllRules
      summary: End an inhibit of all rules. Needs the role dispatcher.
      requestBody: {$ref: "#/components/requestBodies/RuleAction"}
      responses:
        "200":
          description: It is in force in every site. Otherwise a 503 problem has unreachable_sites.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rules/confirm:
    post:
      operationId: confirmRules
      summary: Attest that a restart has lost no inhibit and no shed. Needs the role dispatcher.
      requestBody: {$ref: "#/components/requestBodies/RuleAction"}
      responses:
        "200":
          description: It is in force in every site. Otherwise a 503 problem has unreachable_sites.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rules/{name}/inhibit:
    post:
      operationId: inhibitRule
      summary: Stop a rule from deciding. Needs the role dispatcher.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      requestBody: {$ref: "#/components/requestBodies/RuleAction"}
      responses:
        "200":
          description: It is in force in every site. Otherwise a 503 problem has unreachable_sites.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rules/{name}/release:
    post:
      operationId: releaseRule
      summary: End an inhibit with this name and view. Needs the role dispatcher.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      requestBody: {$ref: "#/components/requestBodies/RuleAction"}
      responses:
        "200":
          description: It is in force in every site. Otherwise a 503 problem has unreachable_sites.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rules/{name}/shed:
    post:
      operationId: shedRule
      summary: Send the shed of a rule, whatever its view shows. Needs the role dispatcher.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      requestBody: {$ref: "#/components/requestBodies/RuleAction"}
      responses:
        "200":
          description: The committed decision, which docs/rules.md describes. Its command may still be pending.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rules/{name}/restore:
    post:
      operationId: restoreRule
      summary: Send the restore of a rule that has shed, whatever its view shows. Needs the role dispatcher.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      requestBody: {$ref: "#/components/requestBodies/RuleAction"}
      responses:
        "200":
          description: The committed decision, which docs/rules.md describes. Its command may still be pending. A wildcard view gives the reply of an inhibit.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Problem"}
  /v1/decisions:
    get:
      operationId: listDecisions
      summary: List the newest decisions of the load-shedding rules, which docs/rules.md describes. Needs the role viewer.
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 100}, description: "At most 4,000 are listed."}
        - {name: from_unix_ms, in: query, schema: {type: integer, format: int64, minimum: 0}}
        - {name: rule, in: query, schema: {type: string}}
        - {name: view, in: query, schema: {type: string}}
        - {name: cursor, in: query, schema: {type: string}, description: The next_cursor of the previous page.}
      responses:
        "200":
          description: The decisions, newest first. Those of unreachable sites are missing.
          content:
            application/json:
              schema:
                type: object
                required: [rule_count, decisions, unreachable_sites]
                properties:
                  rule_count: {type: integer}
                  next_cursor: {type: [string, "null"]}
                  decisions: {type: array, items: {type: object}}
                  unreachable_sites: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/links:
    get:
      operationId: openLinks
      summary: Open the WebSocket for pushed updates, which docs/formats/links.md describes. Needs the role viewer.
      parameters:
        - {name: access_token, in: query, schema: {type: string}, description: "The token, for a browser."}
      responses:
        "101": {description: The WebSocket is open.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster:
    get:
      operationId: getCluster
      summary: Get the nodes, sites, types and thresholds. Any role may.
      responses:
        "200":
          description: Before cluster init, only the answering node is listed.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/openapi.yaml:
    get:
      operationId: getOpenApi
      summary: Get this file.
      security: []
      responses:
        "200": {description: This file.}
  /healthz:
    get:
      operationId: getLiveness
      summary: Check that the node's event loop runs.
      security: []
      responses:
        "200": {description: Alive.}
        default: {$ref: "#/components/responses/Problem"}
  /readyz:
    get:
      operationId: getReadiness
      summary: Check that the node has joined its cluster and its groups.
      security: []
      responses:
        "200": {description: Ready.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/metrics/views:
    get:
      operationId: getViewMetrics
      summary: Get the pinned views in the Prometheus text format. Needs the role viewer.
      parameters:
        - {name: type, in: query, description: "Pinned types, separated by commas; all by default.", schema: {type: string}}
      responses:
        "200": {description: "The status and age of each view, and the fields of those that are not stale."}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Get metrics in the Prometheus text format. Needs the role viewer.
      responses:
        "200": {description: The metrics.}
        default: {$ref: "#/components/responses/Problem"}
  /:
    get:
      operationId: getConsole
      summary: Get the console's page.
      security: []
      responses:
        "200": {description: The page.}
  /{file}:
    get:
      operationId: getConsoleFile
      summary: Get one of the console's files.
      security: []
      parameters:
        - {name: file, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: The file.}
        default: {$ref: "#/components/responses/Problem"}
components:
  requestBodies:
    RuleAction:
      required: true
      content:
        application/json:
          schema:
            type: object
            required: [reason]
            additionalProperties: false
            properties:
              reason: {type: string, minLength: 1, maxLength: 500}
              view: {type: string, description: "One view of the rule; see docs/dispatching.md."}
              send_command: {type: boolean, default: true, description: "False only records a shed or restore that was done by other means."}
              inhibit_ids: {type: array, minItems: 1, items: {type: string}, description: "The inhibits that a release ends. Default: the caller's own."}
              expires_unix_ms: {type: integer, format: int64, minimum: 0, description: "The action is dropped after this time of the node's clock; see now_unix_ms of /v1/cluster."}
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    Type: {name: type, in: path, required: true, schema: {type: string}, example: region}
    Id: {name: id, in: path, required: true, schema: {type: string}, example: R1}
    Scope: {name: view, in: query, schema: {type: string}, description: Only this view and what lies below it.}
    From: {name: from_unix_ms, in: query, schema: {type: integer, format: int64, minimum: 0}}
    To: {name: to_unix_ms, in: query, schema: {type: integer, format: int64, minimum: 0}}
  responses:
    IngestResult:
      description: No event needs a retry. The status is 422 if any is rejected.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/IngestResult"}
    Problem:
      description: The request failed. 503 has Retry-After.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
  schemas:
    Event:
      type: object
      description: Also has the source's id and the application's integer fields.
      required: [timestamp_ms]
      properties:
        timestamp_ms: {type: integer, format: int64, minimum: 0}
        sequence: {type: [integer, "null"], format: int64, minimum: 0}
        generation: {type: [integer, "null"], format: int64, minimum: 0}
        measured_ms:
          type: [integer, "null"]
          format: int64
          minimum: 0
          description: When the event was measured, in Unix milliseconds, by a clock that the sender knows to be correct. Not part of its identity.
      additionalProperties: true
      examples:
        - {meter_id: M1, timestamp_ms: 1466503200000, power_w: 1921}
    IngestResult:
      type: object
      required: [saved_count, duplicate_count, not_shown_count, errors]
      properties:
        saved_count: {type: integer}
        duplicate_count: {type: integer}
        not_shown_count: {type: integer, description: "Saved events that were not backfill, and did not become the newest of their source."}
        feed_token: {type: string}
        detail: {type: string, description: "Why a partition is stopped, and how to recover; absent if none is."}
        ignored_columns: {type: array, items: {type: string}, description: The unknown columns or keys; absent without any.}
        errors:
          type: array
          items:
            type: object
            required: [index, result, reason]
            properties:
              index: {type: integer, description: "The event's position, from 0."}
              result: {type: string, enum: [retry, rejected]}
              reason: {type: string}
              message: {type: string}
              line: {type: integer, description: "The line of the body, from 1."}
    View:
      type: object
      required: [view, version, status, reason, degraded_reason, age_ms, feed_age_ms, value]
      properties:
        view: {type: string}
        version: {type: [integer, "null"], format: int64, description: "Null in a list or an explanation if the node has no copy."}
        status: {type: string, enum: [fresh, degraded, stale]}
        reason: {type: [string, "null"]}
        age_ms: {type: [integer, "null"], format: int64, description: Null without a proof.}
        degraded_reason: {enum: [feed_behind, sources_silent, null]}
        feed_age_ms: {type: [integer, "null"], format: int64, description: "The age of the oldest feed's proof, or its estimate. Null without feeds."}
        estimated_age_ms: {type: [integer, "null"], format: int64}
        value:
          type: [object, "null"]
          additionalProperties: {type: [integer, "null"], format: int64}
        parents:
          description: The views that link this one. Only in a single read; null while its site has not answered.
          type: [array, "null"]
          items: {type: string}
      additionalProperties:
        description: The application's attributes, such as a region's local_views.
        type: array
        items: {type: string}
    RecordedEvent:
      type: object
      required: [id, type, view, parent, site, unix_ms, recorded_unix_ms, value]
      properties:
        id: {type: string}
        type: {type: string}
        view: {type: string}
        parent: {type: [string, "null"], description: The view of a source.}
        site: {type: string}
        unix_ms: {type: integer, format: int64}
        recorded_unix_ms: {type: integer, format: int64}
        value: {type: object, additionalProperties: {type: [integer, boolean, string]}}
    QueryPage:
      type: object
      required: [matches, total_count, next_cursor, topology_changing, unreachable_sites]
      properties:
        matches:
          type: array
          items:
            type: object
            required: [view, site, parent, lost_feed, since_unix_ms, value]
            properties:
              view: {type: string}
              site: {type: string}
              parent: {type: [string, "null"], description: The view of a source.}
              lost_feed: {type: [string, "null"]}
              since_unix_ms: {type: [integer, "null"], format: int64}
              value:
                type: object
                additionalProperties: {type: [integer, boolean, "null"], format: int64}
        total_count: {type: integer, format: int64}
        next_cursor: {type: [string, "null"]}
        topology_changing: {type: boolean}
        unreachable_sites: {type: array, items: {type: string}}
    FeedReport:
      type: object
      required: [feeds, unreachable_sites]
      properties:
        feeds:
          type: array
          items:
            type: object
            required: [name, state, age_ms, age_is_estimated, source_count, unreachable_source_count, instance_count, lost_instance_count]
            properties:
              name: {type: string}
              state: {type: string, enum: [live, unconfirmed, lost], description: The worst among its instances and partitions.}
              age_ms: {type: [integer, "null"], format: int64}
              age_is_estimated: {type: boolean}
              source_count: {type: integer}
              unreachable_source_count: {type: integer}
              instance_count: {type: integer, description: The instances of this name that have sources.}
              lost_instance_count: {type: integer}
        unreachable_sites: {type: array, items: {type: string}, description: The sites with a partition whose answer is missing or outdated.}
    Finding:
      type: object
      required: [kind, subject, status, age_ms, message, causes]
      properties:
        kind: {type: string, enum: [view, link, feed, silence, owner, not_found]}
        subject: {type: string, description: A view's address or a feed's name.}
        status: {type: string, enum: [fresh, degraded, stale]}
        age_ms: {type: [integer, "null"], format: int64}
        message: {type: string}
        causes: {type: array, items: {$ref: "#/components/schemas/Finding"}}
    ViewPage:
      type: object
      required: [views, next_cursor]
      properties:
        views: {type: array, items: {$ref: "#/components/schemas/View"}}
        next_cursor: {type: [string, "null"]}
    Node:
      type: object
      required: [name, site, address, http_url]
      properties:
        name: {type: string}
        site: {type: string}
        rack: {type: [string, "null"]}
        host: {type: [string, "null"]}
        address: {type: string, description: The binary protocol's host and port.}
        http_url: {type: string}
    Cluster:
      type: object
      required: [role, cluster_id, node, nodes, sites]
      properties:
        role: {type: string, enum: [ingest, viewer, dispatcher, admin], description: The caller's role.}
        now_unix_ms: {type: integer, format: int64, description: The node's clock.}
        cluster_id: {type: [string, "null"]}
        node: {$ref: "#/components/schemas/Node"}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        sites: {type: array, items: {type: string}}
        confirmation_waits:
          type: array
          description: The sites on this node that have restarted, and serve nothing until they are confirmed.
          items:
            type: object
            required: [site, awaited_sites, command]
            properties:
              site: {type: string}
              awaited_sites: {type: array, items: {type: string}, description: The sites whose answers would end the wait.}
              command: {type: string, description: What ends the wait without them.}
        application: {type: string}
        stale_after_ms: {type: integer}
        silent_after_ms: {type: integer}
        types:
          type: array
          items:
            type: object
            required: [name, pinned, fields]
            properties:
              name: {type: string}
              pinned: {type: boolean, description: Every site always holds a copy of each view of this type.}
              fields: {type: array, items: {type: string}}
              events:
                type: object
                required: [collection, id_field, fields]
                properties:
                  collection: {type: string}
                  id_field: {type: string}
                  fields:
                    type: array
                    items:
                      type: object
                      required: [name, required, minimum, maximum]
                      properties:
                        name: {type: string}
                        required: {type: boolean}
                        minimum: {type: integer, format: int64}
                        maximum: {type: integer, format: int64}
    Problem:
      type: object
      required: [type, title, status, reason, detail]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        reason: {type: string, description: A stable code.}
        result: {type: string, enum: [refused, unknown, committed], description: Whether a dispatcher's action has had an effect.}
        detail: {type: string}
