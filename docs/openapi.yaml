openapi: 3.1.0
info:
  title: Tidewater
  version: "1"
  description: |
    Every relay serves this API, and any relay answers for any match. api.md is the manual.
    An unknown key in a request is an error, a key whose value is null is absent, and replies may gain keys.
    Lengths of text are in bytes of UTF-8. `x-scope` is the least scope that a call's token needs.
servers:
  - url: http://127.0.0.1:7000
security:
  - token: []

paths:
  /v1/matches:
    post:
      operationId: createMatch
      summary: Create a match, and get its tickets
      x-scope: matchmake
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NewMatch"}}}}
      responses:
        "201": {description: Its standbys are seated., content: {application/json: {schema: {$ref: "#/components/schemas/CreatedMatch"}}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {description: A different request has had this creation_id., x-codes: [creation_id_reused], content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}}
        "410": {$ref: "#/components/responses/Gone"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Rejected"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/matches/{match}:
    parameters: [{$ref: "#/components/parameters/Match"}]
    get:
      operationId: lookUpMatch
      summary: Say where a match is
      x-scope: read
      responses:
        "200": {description: Its state., content: {application/json: {schema: {$ref: "#/components/schemas/Match"}}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/matches/{match}/end:
    parameters: [{$ref: "#/components/parameters/Match"}]
    post:
      operationId: endMatch
      summary: End a match
      x-scope: matchmake
      responses:
        "200": {description: It is over already., content: {application/json: {schema: {$ref: "#/components/schemas/Match"}}}}
        "202": {description: The end is in its log., content: {application/json: {schema: {$ref: "#/components/schemas/Match"}}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Gone"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/matches/{match}/result:
    parameters: [{$ref: "#/components/parameters/Match"}]
    get:
      operationId: readResult
      summary: Read a match's saved result
      x-scope: read
      responses:
        "200": {description: It is durable on two sites., content: {application/json: {schema: {$ref: "#/components/schemas/Result"}}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/NotFinished"}
        "410": {$ref: "#/components/responses/Gone"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/matches/{match}/explanation:
    parameters: [{$ref: "#/components/parameters/Match"}]
    get:
      operationId: explainMatch
      summary: Say who lagged in a match, and why
      x-scope: read
      responses:
        "200": {description: For the whole match so far., content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Gone"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/matches/{match}/recording:
    parameters: [{$ref: "#/components/parameters/Match"}]
    get:
      operationId: downloadRecording
      summary: Download a finished match's recording
      x-scope: read
      responses:
        "200": {description: It is whole only if the last chunk comes., content: {application/vnd.tidewater.recording: {}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/NotFinished"}
        "410": {$ref: "#/components/responses/Gone"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/matches/{match}/kick:
    parameters: [{$ref: "#/components/parameters/Match"}]
    post:
      operationId: kickPlayer
      summary: Put a player out, and revoke its ticket
      x-scope: matchmake
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/PlayerOrder"}}}}
      responses: &order-responses
        "200": {description: It is committed in the match's log., content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Refused"}
        "410": {$ref: "#/components/responses/Gone"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}

  /v1/matches/{match}/fill:
    parameters: [{$ref: "#/components/parameters/Match"}]
    post:
      operationId: fillPlace
      summary: Give a newcomer an open place
      x-scope: matchmake
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Fill"}}}}
      responses: *order-responses

  /v1/matches/{match}/replace:
    parameters: [{$ref: "#/components/parameters/Match"}]
    post:
      operationId: replacePlayer
      summary: Give a player's place to another, and get the newcomer's ticket
      x-scope: matchmake
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Replacement"}}}}
      responses: *order-responses

  /v1/matches/{match}/reissue:
    parameters: [{$ref: "#/components/parameters/Match"}]
    post:
      operationId: reissueTicket
      summary: Revoke a player's ticket, and get a new one
      x-scope: matchmake
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Reissue"}}}}
      responses: *order-responses

  /v1/matches/{match}/command:
    parameters: [{$ref: "#/components/parameters/Match"}]
    post:
      operationId: sendCommand
      summary: Send the game a command
      x-scope: matchmake
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Command"}}}}
      responses: *order-responses

  /v1/matches/{match}/spectator-tickets:
    parameters: [{$ref: "#/components/parameters/Match"}]
    post:
      operationId: createSpectatorTickets
      summary: Get tickets with which to watch a match
      x-scope: matchmake
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Spectating"}}}}
      responses:
        "201":
          description: One for each spectator.
          content:
            application/json:
              schema:
                type: object
                required: [match, tickets]
                properties: {match: {$ref: "#/components/schemas/MatchId"}, tickets: {type: array, items: {type: string}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Refused"}
        "410": {$ref: "#/components/responses/Gone"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/endings:
    get:
      operationId: readEndings
      summary: Read how matches ended, each at least once
      x-scope: read
      parameters:
        - {name: cursor, in: query, schema: {type: string}, description: "A `next_cursor`, or `now`. Without one, from the oldest."}
        - {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 1000, default: 1000}}
      responses:
        "200": {description: A page., content: {application/json: {schema: {$ref: "#/components/schemas/Endings"}}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/ping-tickets:
    post:
      operationId: createPingTicket
      summary: Get a ticket with which a client times the sites
      x-scope: matchmake
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                entries: {enum: [nearest, none, null], default: nearest, description: Give `none` for a player who will go direct.}
      responses:
        "201":
          description: It joins no match.
          content: {application/json: {schema: {type: object, required: [ticket], properties: {ticket: {type: string}}}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/status:
    get:
      operationId: readStatus
      summary: This relay's state and counters
      x-scope: read
      responses:
        "200": {description: As of now., content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/activity:
    get:
      operationId: readActivity
      summary: This relay's recent events
      x-scope: read
      parameters:
        - {name: cursor, in: query, schema: {type: integer, minimum: 0, default: 0}}
        - {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 10000, default: 10000}}
      responses:
        "200": {description: A page., content: {application/json: {schema: {$ref: "#/components/schemas/Activity"}}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/drain:
    post:
      operationId: drain
      summary: Have this relay hand off its matches and exit
      x-scope: operate
      parameters: [{$ref: "#/components/parameters/GiveUpSeats"}]
      responses:
        "202": {$ref: "#/components/responses/Draining"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/relays/{relay}:
    parameters: [{$ref: "#/components/parameters/Relay"}]
    get:
      operationId: inspectRelay
      summary: Any relay's load, trunks, matches and failovers
      x-scope: read
      parameters:
        - {name: after, in: query, schema: {$ref: "#/components/schemas/MatchId"}, description: List the matches after this one.}
        - {name: match, in: query, schema: {$ref: "#/components/schemas/MatchId"}, description: Give only this match's events.}
      responses:
        "200": {description: In its own words., content: {application/json: {schema: {$ref: "#/components/schemas/Inspection"}}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/relays/{relay}/states:
    parameters: [{$ref: "#/components/parameters/Relay"}]
    get:
      operationId: readDivergedStates
      summary: Both states of a divergence
      x-scope: matchmake
      parameters:
        - {name: match, in: query, required: true, schema: {$ref: "#/components/schemas/MatchId"}}
        - {name: offset, in: query, schema: {type: integer, minimum: 0, default: 0}}
      responses:
        "200": {description: Up to 8 KiB of each., content: {application/json: {schema: {$ref: "#/components/schemas/States"}}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/relays/{relay}/drain:
    parameters: [{$ref: "#/components/parameters/Relay"}]
    post:
      operationId: drainRelay
      summary: Have any relay hand off its matches and exit
      x-scope: operate
      parameters: [{$ref: "#/components/parameters/GiveUpSeats"}]
      responses:
        "202": {$ref: "#/components/responses/Draining"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /metrics:
    get:
      operationId: readMetrics
      summary: Prometheus metrics
      x-scope: read
      responses:
        "200": {description: The text format., content: {text/plain: {}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /healthz:
    get:
      operationId: checkHealth
      summary: Whether the process serves, with no thread stuck
      security: []
      responses:
        "200":
          description: It does.
          content: {application/json: {schema: {type: object, required: [healthy], properties: {healthy: {const: true}}}}}
        "503": {$ref: "#/components/responses/Unavailable"}

  /readyz:
    get:
      operationId: checkReadiness
      summary: Whether it has heard from the mesh, and is not draining
      security: []
      responses:
        "200":
          description: It is ready.
          content: {application/json: {schema: {type: object, required: [ready], properties: {ready: {const: true}}}}}
        "503": {$ref: "#/components/responses/Unavailable"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: A token from the mesh file.}

  parameters:
    Match: {name: match, in: path, required: true, schema: {$ref: "#/components/schemas/MatchId"}}
    GiveUpSeats: {name: give_up_seats, in: query, schema: {type: integer, minimum: 0, maximum: 1, default: 0}, description: "With 1, do not wait for matches that have fallen silent."}
    Relay: {name: relay, in: path, required: true, schema: {type: string}}

  # `x-codes` lists the values of `error.code` that come with each.
  responses:
    Draining:
      description: It has begun to drain.
      content: {application/json: {schema: {type: object, required: [draining], properties: {draining: {const: true}}}}}
    Invalid:
      description: The message names the field or the line.
      x-codes: [invalid_request]
      content: &error {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Unauthorized: {description: "No token, or an unknown one.", x-codes: [unauthorized], content: *error}
    Forbidden: {description: The token's scope does not cover the call., x-codes: [forbidden], content: *error}
    NotFound:
      description: There is no such thing.
      x-codes: [no_such_match, no_such_player, no_such_relay, not_recorded, no_states]
      content: *error
    NotFinished:
      description: The match is running, or its result is not yet on two sites. Ask again.
      x-codes: [not_finished]
      headers: &retry {Retry-After: {description: In seconds., schema: {type: integer}}}
      content: *error
    Refused:
      description: The order is not applied, and never will be; but see `maybe_applied`. Or no spectator could see the match.
      x-codes: [match_over, order_id_reused, limit_reached, no_open_place, not_watchable]
      content: *error
    Gone:
      description: Only a match that is presumed lost may come back.
      x-codes: [presumed_lost, result_expired, recording_evicted, recording_incomplete]
      content: *error
    TooLarge: {description: The body is over 256 KiB., x-codes: [too_large], content: *error}
    Rejected: {description: The game cannot take it., x-codes: [rejected], content: *error}
    Unavailable:
      description: Ask again, or ask another relay. An order that gets this was not sent to its match.
      x-codes: [unavailable, no_room]
      headers: *retry
      content: *error
    OutcomeUnknown:
      description: The order may have been applied, or may yet be. Send it again with the same `order_id`.
      x-codes: [outcome_unknown]
      headers: *retry
      content: *error

  schemas:
    Error:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code: {type: string}
            message: {type: string}
            maybe_applied: {type: boolean, description: "With `match_over`: an earlier request with this `order_id` may have been applied."}
    MatchId: {type: string, pattern: "^[0-9a-fA-F]{32}$"}
    Count: {type: integer, minimum: 0}
    Name: {type: string, maxLength: 256}
    Index: {type: integer, minimum: 0, maximum: 31}
    OrderId: {type: string, minLength: 1, maxLength: 256, description: "Your own name for the order, unique within its match."}
    Game:
      type: object
      required: [name, version]
      properties: {name: {type: string}, version: {type: string}}
    Seats:
      description: The authority first.
      type: array
      items: {type: object, required: [relay, site], properties: {relay: {type: string}, site: {type: string}}}
    Reason:
      type: string
      enum: [finished, ended_by_backend, expired, abandoned, too_long, nondeterministic, game_fault]
    Network:
      type: object
      required: [rtt_ms, loss_permille, downlink_loss_permille, inputs, late_inputs, late_ticks, moved_inputs, refused_inputs, failover_inputs, failover_refusals,
                 skipped_frames, waits, waited_ms, own_waited_ms, longest_wait, unmeasured_ticks, relayed, joins, disconnects]
      properties:
        rtt_ms: &count {$ref: "#/components/schemas/Count"}
        loss_permille: *count
        downlink_loss_permille: &later_count {type: [integer, "null"], minimum: 0, description: "Null if it is unknown, as in results of 0.7 and earlier."}
        inputs: *count
        late_inputs: *count
        late_ticks: *count
        moved_inputs: *count
        refused_inputs: *count
        failover_inputs: *later_count
        failover_refusals: *later_count
        skipped_frames: *later_count
        waits: *later_count
        waited_ms: *later_count
        own_waited_ms: *later_count
        longest_wait:
          type: [object, "null"]
          description: Null unless `waits` is above 0.
          required: [ms, after_tick, cause]
          properties: {ms: *count, after_tick: *count, cause: {type: string, enum: [own_path, shared_path, standstill, change_of_authority]}}
        unmeasured_ticks: *later_count
        relayed: {type: [boolean, "null"], description: "It mostly came by another relay, so `loss_permille` is not known."}
        joins: *count
        disconnects: *count
    AuthorityChanges:
      type: [array, "null"]
      description: The last 32 failovers and handoffs, oldest first.
      items:
        type: object
        required: [after_tick, cause, why, pause_ms]
        properties:
          after_tick: *count
          cause: {type: string, enum: [failover, handoff]}
          why: {type: string, enum: [crash, silence, cut_off, placement, drain, ailing, game, thread, line, players, way_in]}
          pause_ms: *count

    NewMatch:
      type: object
      additionalProperties: false
      required: [players]
      properties:
        reference: &name {$ref: "#/components/schemas/Name"}
        game: {type: string, description: A name or a version. By default the mesh file's first.}
        seed: &seed {type: integer, minimum: 0, maximum: 18446744073709551615}
        setup: {type: string, maxLength: 4096}
        setup_base64: &base64 {type: string, contentEncoding: base64, description: In place of the key before. Either alphabet.}
        sites: {type: array, minItems: 1, items: {type: string}, description: No other site ever has a seat.}
        pin: {type: string, description: A site that leads the match whenever it is up. Needs the operate scope.}
        prefer: {type: string, description: A relay that is asked before the others of its site.}
        record: {type: boolean, default: false}
        empty_timeout_s: {type: integer, minimum: 1, maximum: 86400, default: 60}
        creation_id: {type: string, minLength: 1, maxLength: 256, description: "Your own name for this request. A repeat gets the same match."}
        players:
          type: array
          minItems: 1
          maxItems: 32
          items:
            type: object
            additionalProperties: false
            anyOf: [{required: [rtt_ms]}, {required: [open]}]
            properties:
              open: {type: boolean}
              name: *name
              team: &index {$ref: "#/components/schemas/Index"}
              setup: {type: string, maxLength: 256}
              setup_base64: *base64
              rtt_ms: &round-trips {type: object, minProperties: 1, additionalProperties: {type: number, minimum: 0, maximum: 60000}}
              entries: &entries {$ref: "#/components/schemas/Entries"}
    CreatedMatch:
      type: object
      required: [match, seats, worst_rtt_ms, whole, far_flung, reference, game, seed, ignored_sites, players]
      properties:
        match: &match {$ref: "#/components/schemas/MatchId"}
        seats: {$ref: "#/components/schemas/Seats"}
        worst_rtt_ms: *count
        whole: {type: boolean}
        far_flung: {type: boolean, description: "The seats are too far apart, or too few, to resume within a second."}
        reference: *name
        game: {$ref: "#/components/schemas/Game"}
        seed: *seed
        ignored_sites: {type: array, items: {type: string}}
        players:
          type: array
          items: {type: object, required: [name, team], properties: {name: *name, team: *index, open: {type: boolean}, ticket: {type: string}}}
    Match:
      type: object
      required: [match, state]
      properties:
        match: *match
        state: {type: string, enum: [running, ending, saved, presumed_lost, result_expired]}
        reference: *name
        epoch: *count
        seats: {$ref: "#/components/schemas/Seats"}
        whole: {type: boolean}
        head: *count
        confirmed: *count
        players:
          type: array
          items:
            type: object
            required: [name, present, network]
            properties: {name: *name, present: {type: boolean}, open: {type: boolean}, keeps_late: {type: boolean}, network: &network {$ref: "#/components/schemas/Network"}}
        failovers: *count
        handoffs: *count
        authority_changes: &changes {$ref: "#/components/schemas/AuthorityChanges"}
        thinned_ticks: *count
    Result:
      type: object
      required: [match, reference, game, seed, reason, diverged, checked, doubtful, started_at_s, ended_at_s, final_tick, outcome, outcome_text, players, former_players, failovers, handoffs, authority_changes, thinned_ticks]
      properties:
        match: *match
        reference: *name
        game: {$ref: "#/components/schemas/Game"}
        seed: *seed
        reason: {$ref: "#/components/schemas/Reason"}
        final_tick: *count
        diverged: {type: boolean, description: "Its relays came to different states at some tick."}
        checked: {type: boolean, description: "Other seats replayed every tick, and came to the same states and outcome."}
        doubtful: {type: boolean, description: "An authority may have lacked data that the game kept outside its state."}
        started_at_s: &date {type: [integer, "null"], description: "Since 1970. Null if 0.5 or earlier saved it, or if the sites' clocks were in dispute."}
        ended_at_s: *date
        outcome: {description: "`outcome_text` read as JSON, or null."}
        outcome_text: {type: string}
        players:
          type: array
          items:
            type: object
            required: [player, name, team, kicked, since_tick, network]
            properties: {player: *index, since_tick: *count, name: *name, team: *index, kicked: {type: boolean}, network: *network}
        former_players:
          type: array
          items:
            type: object
            required: [player, name, replaced_at_tick, network]
            properties: {player: *index, name: *name, replaced_at_tick: *count, network: *network}
        failovers: *later_count
        handoffs: *later_count
        authority_changes: *changes
        thinned_ticks: *later_count
    Explanation:
      type: object
      required: [match, state, summary, players]
      properties:
        match: *match
        state: {type: string, enum: [running, ending, saved]}
        summary: &sentences {type: array, items: {type: string}, description: "For people. The wording may change."}
        players:
          type: array
          items:
            type: object
            required: [player, name, verdict, findings]
            properties: {player: *index, name: *name, verdict: {type: string, enum: [fine, own_path, mesh, both, unknown]}, findings: *sentences}

    PlayerOrder:
      type: object
      additionalProperties: false
      required: [order_id, player]
      properties: {order_id: &order-id {$ref: "#/components/schemas/OrderId"}, player: *index}
    Reissue:
      type: object
      additionalProperties: false
      required: [order_id, player]
      properties: {order_id: *order-id, player: *index, entries: *entries}
    Entries:
      description: The entry relays by which a player comes in, or their sites.
      oneOf: [{type: string, enum: [nearest, none]}, {type: array, minItems: 1, maxItems: 4, items: {type: string}}]
    Replacement:
      type: object
      additionalProperties: false
      required: [order_id, player]
      properties: {order_id: *order-id, player: *index, name: *name, setup: {type: string, maxLength: 256}, setup_base64: *base64, rtt_ms: *round-trips, entries: *entries}
    Fill:
      type: object
      additionalProperties: false
      required: [order_id, rtt_ms]
      properties: {order_id: *order-id, team: *index, player: *index, name: *name, setup: {type: string, maxLength: 256}, setup_base64: *base64, rtt_ms: *round-trips, entries: *entries}
    Command:
      type: object
      additionalProperties: false
      required: [order_id]
      oneOf: [{required: [command]}, {required: [command_base64]}]
      properties: {order_id: *order-id, command: {type: string, maxLength: 1024}, command_base64: *base64}
    Spectating:
      description: With neither `team` nor `player`, the spectator sees nothing that is hidden from any player.
      type: object
      additionalProperties: false
      properties:
        count: {type: integer, minimum: 1, maximum: 250, default: 1}
        delay_s: {type: integer, minimum: 0, maximum: 600, default: 0}
        team: {type: integer, minimum: 0, maximum: 255}
        player: {$ref: "#/components/schemas/Index"}
    Receipt:
      type: object
      required: [match, order_id, tick]
      properties:
        match: *match
        order_id: *order-id
        player: *index
        tick: {type: integer, minimum: 1, description: At which the game is told.}
        ticket: {type: [string, "null"], description: Null once the result is saved.}
        ignored_sites: {type: array, items: {type: string}}
    Endings:
      type: object
      required: [endings, next_cursor, more, rewound, missed]
      properties:
        endings:
          type: array
          items:
            type: object
            required: [match, reason]
            properties:
              match: *match
              reason: {anyOf: [{$ref: "#/components/schemas/Reason"}, {type: string, const: presumed_lost}]}
              reference: *name
              final_tick: *count
        next_cursor: {type: string}
        more: {type: boolean, description: Ask again at once.}
        rewound: {type: boolean, description: "The cursor was not known, so this page starts at the oldest ending."}
        missed: {type: boolean, description: "Endings after the cursor may have outlived the retention unread, or one that names no game was kept from a limited token."}

    Counters:
      description: Totals since the relay started. /metrics explains each.
      type: object
      required: [ticks, late_ticks, gated_ticks, ticks_by_steps]
      properties: {ticks: *count, late_ticks: *count, gated_ticks: *count, ticks_by_steps: {type: array, items: *count}}
      additionalProperties: *count
    EventKind:
      type: string
      enum: [born, took_over, inherited, handing_off, stepped_down, seat_lost, whole, nondeterminism, game_fault, tally]
    Status:
      description: See api.md.
      type: object
      required: [relay, id, site, version, run, now_us, uptime_us, ready, draining, io, mesh_file, reloads, reload_refusal,
                 leading, lacking_a_seat, standing_by, slowed, link, results, threads, games, sites, peers, counters]
      properties:
        token_scope: {enum: [read, matchmake, operate], description: "The scope of the token that asked."}
        relay: {type: string}
        id: *count
        site: {type: string}
        version: {type: string}
        mesh_version:
          description: "The `version` of the mesh file that it writes, and the newest that its release reads."
          type: object
          properties: {writes: *count, reads_up_to: *count}
        run: {type: string, description: "Changes at each restart."}
        now_us: *count
        uptime_us: *count
        ready: {type: boolean}
        draining: {type: boolean}
        drained: {type: boolean}
        drain_waits_for: {type: string}
        recordings_trouble: {type: string, description: "Why it cannot use recordings.db, or has no room for it. Empty if it can."}
        io: {type: string, description: "The network mode. See network.md."}
        io_refusal: {type: string, description: "Why a relay that was told to use AF_XDP cannot."}
        mesh_file: {type: string, description: "A hash that is equal on relays that agree on secrets, tokens, games, retention and each other."}
        reloads: *count
        reload_refusal: {type: string, description: "Why the last of its `reloads` was refused, if it was."}
        ailing: {enum: ["", line, stalls, clock], description: "Why it is kept from matches and players, if it is."}
        closed_ports: {type: array, items: {type: integer}, description: "Its threads' UDP ports that other sites cannot reach or hear."}
        unresolved_names: {type: array, items: {type: string}, description: "The mesh file's DNS names whose last look-up failed."}
        leading: *count
        standing_by: *count
        lacking_a_seat: *count
        slowed: *count
        link:
          type: object
          required: [use_bytes_per_s, limit_bytes_per_s, share, queueing_ms, use_datagrams_per_s, limit_datagrams_per_s]
          properties:
            use_bytes_per_s: *count
            limit_bytes_per_s: *count
            share: {type: number}
            queueing_ms: *count
            use_datagrams_per_s: *count
            limit_datagrams_per_s: *count
        memory:
          type: object
          description: What its seats have booked, and may book. See sizing.md.
          required: [booked_bytes, limit_bytes]
          properties: {booked_bytes: *count, limit_bytes: *count}
        results:
          type: object
          required: [stored, unsaved, caught_up, awaited, feed_keepers, trouble, disk_free_bytes, disk_days_left, disk_low, calendar_error_s]
          properties:
            stored: *count
            unsaved: *count
            caught_up: {type: boolean}
            awaited: {type: array, items: {type: string}}
            feed_keepers: {type: array, items: {type: string}}
            trouble: {type: string}
            disk_free_bytes: *count
            disk_days_left: {type: [number, "null"], description: "At the last day's growth. Null if there was none."}
            disk_low: {type: boolean, description: "The rest of the disk is kept for running matches."}
            calendar_error_s: {type: integer, description: "How far its wall clock is ahead of the mesh's."}
        threads:
          type: array
          items:
            type: object
            required: [busy, leading, standing_by]
            properties: {busy: {type: number}, leading: *count, standing_by: *count}
        games:
          type: array
          items:
            type: object
            required: [name, version, dialect, players_max, tick_rate]
            properties: {name: {type: string}, version: {type: string}, dialect: *count, players_max: *count, tick_rate: *count}
        sites:
          type: array
          items:
            type: object
            required: [site, latitude, longitude]
            properties:
              site: {type: string}
              latitude: &maybe-number {type: [number, "null"]}
              longitude: *maybe-number
              threads_wanted: *count
              threads_change: {type: integer}
              cheapest_to_stop: {type: [string, "null"]}
        certificate:
          type: [object, "null"]
          description: "The API's, or null without TLS. `names` are its subject, DNS names and hexadecimal addresses. Times are seconds since 1970."
          required: [names, begins_s, expires_s]
          properties: {names: {type: array, items: {type: string}}, begins_s: {type: integer}, expires_s: {type: integer}}
        departed: {type: array, items: *count, description: "The ids of joined relays whose drains ended well in the last minute."}
        last_departed:
          type: array
          description: The last 128 of those, however long ago, unless another relay has had the name since.
          items: {type: object, required: [relay, id], properties: {relay: {type: string}, id: *count}}
        peers:
          type: array
          items:
            type: object
            required: [relay, site, up, draining, same_mesh, mismatch, rtt_ms, busy, leading, standing_by, room, spare_cores]
            properties:
              relay: {type: string}
              site: {type: string}
              entry: {type: boolean}
              id: *count
              joined: {type: boolean}
              drained: {type: boolean, description: "It said that its drain ended well."}
              threads: *count
              up: {type: boolean}
              draining: {type: boolean}
              same_mesh: {type: boolean}
              mismatch: {type: string}
              complaints: {type: array, items: {type: string}, description: "The alerts that a joined relay would raise, such as GameFaults."}
              rtt_ms: *maybe-number
              busy: {type: number}
              leading: *count
              standing_by: *count
              room: *count
              spare_cores: {type: number}
              lacking_a_seat: {type: [integer, "null"], description: "Of the matches that a joined relay leads."}
              has_closed_port: {type: boolean}
              ailing: {enum: ["", line, stalls, clock]}
        counters: {$ref: "#/components/schemas/Counters"}
    Activity:
      type: object
      required: [run, now_us, next_cursor, missed, events]
      properties:
        run: {type: string}
        now_us: *count
        next_cursor: *count
        missed: *count
        events:
          type: array
          items:
            type: object
            required: [kind, at_us, match, epoch]
            properties:
              kind: {$ref: "#/components/schemas/EventKind"}
              at_us: *count
              match: *match
              epoch: *count
              other: {type: string}
              ticks: *count
              late_ticks: *count
              gated_ticks: *count
              deep_ticks: *count
              why: {enum: [thread, line, players, way_in, game, drain, ailing, placement]}
    States:
      type: object
      required: [game, agreed_tick, noticed_tick, tick, state_bytes, authority_hex, standby_hex]
      properties: {game: {$ref: "#/components/schemas/Game"}, agreed_tick: *count, noticed_tick: *count, tick: *count, state_bytes: *count, authority_hex: {type: string}, standby_hex: {type: string}}
    Inspection:
      type: object
      required: [relay, uptime_us, draining, busy, leading, standing_by, room, results, counters, trunks, matches, more_matches, events]
      properties:
        relay: &maybe-relay {type: [string, "null"]}
        uptime_us: *count
        draining: {type: boolean}
        drain_waits_for: {type: string}
        busy: {type: number}
        leading: *count
        standing_by: *count
        room: *count
        results:
          type: object
          required: [stored, trouble, disk_free_bytes, disk_low]
          properties: {stored: *count, trouble: {type: string}, disk_free_bytes: *count, disk_low: {type: boolean}}
        link:
          type: object
          required: [use_bytes_per_s, limit_bytes_per_s, queueing_ms]
          properties: {use_bytes_per_s: *count, limit_bytes_per_s: *count, queueing_ms: *count}
        counters: {$ref: "#/components/schemas/Counters"}
        trunks:
          type: array
          items:
            type: object
            required: [site, relays, heard, rtt_ms]
            properties: {site: {type: string}, relays: *count, heard: *count, rtt_ms: *maybe-number}
        matches:
          type: array
          items:
            type: object
            required: [match, epoch, seats, whole]
            properties: {match: *match, epoch: *count, seats: {type: array, items: *maybe-relay}, whole: {type: boolean}}
        more_matches: {type: boolean}
        events:
          type: array
          items:
            type: object
            required: [kind, age_ms, match, epoch, other]
            properties:
              kind: {$ref: "#/components/schemas/EventKind"}
              age_ms: *count
              match: *match
              epoch: *count
              other: *maybe-relay
