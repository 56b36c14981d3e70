openapi: 3.1.0
info:
  title: Cinnabar
  version: '1'
  description: |
    A replicated seat inventory. Every replica serves every operation, and every read is linearizable.

    A command's result is kept under its `Idempotency-Key` for up to 30 days, so a retry on any replica returns it.
    Every error is an RFC 9457 problem whose `outcome` says whether the request may have been applied.
    The names under `security` are the lowest role that an operation needs. A cluster without TLS has no tokens.
    The role `retail` stands apart: it has only the operations that list it, and only on its own bookings.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - url: /

paths:
  /v1/holds:
    post:
      operationId: holdSeats
      summary: Hold the seats of all lines, or of none
      security: [{token: [sell]}, {token: [retail]}]
      parameters:
        - {$ref: '#/components/parameters/Key'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/HoldRequest'}}}
      responses:
        '201': {$ref: '#/components/responses/NewBooking'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/bookings:
    post:
      operationId: buySeats
      summary: Buy seats in one step
      security: [{token: [sell]}, {token: [retail]}]
      parameters:
        - {$ref: '#/components/parameters/Key'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/BuyRequest'}}}
      responses:
        '201': {$ref: '#/components/responses/NewBooking'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/bookings/{reference}:
    parameters:
      - {$ref: '#/components/parameters/Reference'}
    get:
      operationId: getBooking
      summary: Read a booking with its details
      security: [{token: [details]}, {token: [retail]}]
      responses:
        '200': {$ref: '#/components/responses/Booking'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/bookings/{reference}/purchase:
    parameters:
      - {$ref: '#/components/parameters/Reference'}
    post:
      operationId: purchaseHold
      summary: Purchase a hold
      security: [{token: [sell]}, {token: [retail]}]
      parameters:
        - {$ref: '#/components/parameters/Key'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/PurchaseRequest'}}}
      responses:
        '200': {$ref: '#/components/responses/Receipt'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/bookings/{reference}/extend:
    parameters:
      - {$ref: '#/components/parameters/Reference'}
    post:
      operationId: extendHold
      summary: Extend a hold
      description: The hold expires `hold_millis` from now, unless it already expires later.
      security: [{token: [sell]}, {token: [retail]}]
      parameters:
        - {$ref: '#/components/parameters/Key'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/ExtendRequest'}}}
      responses:
        '200': {$ref: '#/components/responses/Receipt'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/bookings/{reference}/release:
    parameters:
      - {$ref: '#/components/parameters/Reference'}
    post:
      operationId: releaseHold
      summary: Release a hold
      security: [{token: [sell]}, {token: [retail]}]
      parameters:
        - {$ref: '#/components/parameters/Key'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/VersionRequest'}}}
      responses:
        '200': {$ref: '#/components/responses/Receipt'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/bookings/{reference}/cancel:
    parameters:
      - {$ref: '#/components/parameters/Reference'}
    post:
      operationId: cancelBooking
      summary: Cancel a purchased booking, or some of its lines or seats
      security: [{token: [sell]}, {token: [retail]}]
      parameters:
        - {$ref: '#/components/parameters/Key'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/CancelRequest'}}}
      responses:
        '200': {$ref: '#/components/responses/Receipt'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/bookings/{reference}/exchange:
    parameters:
      - {$ref: '#/components/parameters/Reference'}
    post:
      operationId: exchangeLines
      summary: Replace lines of a purchased booking atomically
      security: [{token: [sell]}, {token: [retail]}]
      parameters:
        - {$ref: '#/components/parameters/Key'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/ExchangeRequest'}}}
      responses:
        '200': {$ref: '#/components/responses/Receipt'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/bookings/{reference}/amend:
    parameters:
      - {$ref: '#/components/parameters/Reference'}
    post:
      operationId: amendBooking
      summary: Remove and add lines of a hold or a purchased booking atomically
      description: A hold keeps its expiry time. The new lines have the defaults of a sale.
      security: [{token: [sell]}, {token: [retail]}]
      parameters:
        - {$ref: '#/components/parameters/Key'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/AmendRequest'}}}
      responses:
        '200': {$ref: '#/components/responses/Receipt'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/bookings/{reference}/exchange-for-hold:
    parameters:
      - {$ref: '#/components/parameters/Reference'}
    post:
      operationId: exchangeForHold
      summary: Replace lines of a purchased booking by those of a hold atomically
      description: The hold ends. Its lines take the lowest unused line numbers, in their order, and are not in the receipt.
      security: [{token: [sell]}, {token: [retail]}]
      parameters:
        - {$ref: '#/components/parameters/Key'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/HoldExchangeRequest'}}}
      responses:
        '200': {$ref: '#/components/responses/Receipt'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/bookings/{reference}/erase-details:
    parameters:
      - {$ref: '#/components/parameters/Reference'}
    post:
      operationId: eraseDetails
      summary: Erase a purchased booking's details
      description: Only status 200 means that the details are gone. For a booking that has ended, the receipt is `CANCELLED` with version 0.
      security: [{token: [admin]}]
      parameters:
        - {$ref: '#/components/parameters/Key'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/EraseRequest'}}}
      responses:
        '200': {$ref: '#/components/responses/Receipt'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/availability:
    post:
      operationId: searchAvailability
      summary: Count the free seats of several ranges at one log position
      security: [{token: [read]}, {token: [retail]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/AvailabilityRequest'}}}
      responses:
        '200':
          description: One result per range, in order.
          content: {application/json: {schema: {$ref: '#/components/schemas/AvailabilityResults'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/trips:
    get:
      operationId: searchTrips
      summary: Find the direct trains between two stations, by scheduled boarding time
      description: Cancelled and closed trains are listed, and withdrawn ones are not. The availability of a page is from one log position.
      security: [{token: [read]}, {token: [retail]}]
      parameters:
        - {name: from, in: query, required: true, schema: {type: string}, description: A station's code or name.}
        - {name: to, in: query, required: true, schema: {type: string}, description: A station's code or name.}
        - {name: departs_after, in: query, required: true, schema: {$ref: '#/components/schemas/Time'}, description: Inclusive.}
        - {name: departs_before, in: query, schema: {$ref: '#/components/schemas/Time'}, description: 'Exclusive, and at most 31 days later. Default: 24 hours later.'}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 64, default: 20}}
        - {name: cursor, in: query, schema: {type: string}, description: The `next_cursor` of the previous page.}
      responses:
        '200':
          description: One page, which may be short although more follow.
          content: {application/json: {schema: {$ref: '#/components/schemas/TripPage'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/stations:
    get:
      operationId: listStations
      summary: List the stations of all departures, with a row for each code and name
      security: [{token: [read]}, {token: [retail]}]
      responses:
        '200':
          description: All stations.
          content: {application/json: {schema: {$ref: '#/components/schemas/Stations'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/stations/time-zones:
    post:
      operationId: setTimeZones
      summary: Set the time zones of some stations
      description: Safe to repeat. An import sets those of its feed's stations.
      security: [{token: [admin]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/TimeZonesRequest'}}}
      responses:
        '200': {$ref: '#/components/responses/Change'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/events:
    get:
      operationId: readEvents
      summary: Read the change feed
      description: One event for each accepted change, expiry and retirement, in log order. Any replica serves any cursor. Without `after` and `since`, it starts at the oldest event.
      security: [{token: [read]}]
      parameters:
        - {name: after, in: query, schema: {type: string}, description: 'The cursor of an event, a page or an export, or `latest`.'}
        - {name: since, in: query, schema: {$ref: '#/components/schemas/Time'}, description: 'Starts at this log time instead. The request waits for a future time, or gets 400 if that is more than `wait` and 2 s ahead.'}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: wait, in: query, schema: {type: string, pattern: '^[0-9]+(ms|s)$', default: 0s}, description: 'How long to wait if there is no event, up to 30s.'}
      responses:
        '200':
          description: One page.
          content: {application/json: {schema: {$ref: '#/components/schemas/EventPage'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/export:
    get:
      operationId: exportBookings
      summary: Read every booking at one cursor
      description: A booking has a row for each of its departures, with its lines there, and no details. The body is streamed; after a failure it is not valid JSON.
      security: [{token: [read]}]
      responses:
        '200':
          description: All live holds and purchased bookings.
          content: {application/json: {schema: {$ref: '#/components/schemas/Export'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/departures:
    get:
      operationId: listDepartures
      summary: List the departures
      description: The order is arbitrary but fixed, so a departure that exists throughout is on exactly one page. The rows of a page are from one log position.
      security: [{token: [read]}]
      parameters:
        - {name: first_date, in: query, schema: {$ref: '#/components/schemas/Date'}}
        - {name: last_date, in: query, schema: {$ref: '#/components/schemas/Date'}}
        - {name: train, in: query, schema: {$ref: '#/components/schemas/Label'}}
        - {name: cursor, in: query, schema: {type: string}, description: The `next_cursor` of the previous page.}
        - name: limit
          in: query
          description: '`all` streams the whole list at one log position, and takes no cursor. After a failure the body is not valid JSON.'
          schema: {oneOf: [{type: integer, minimum: 1, maximum: 1000}, {const: all}], default: 100}
      responses:
        '200':
          description: One page.
          content: {application/json: {schema: {$ref: '#/components/schemas/DeparturePage'}}}
        default: {$ref: '#/components/responses/Problem'}
    post:
      operationId: loadDepartures
      summary: Load several departures
      description: Each departure is a command of its own. After a problem whose `outcome` is `UNKNOWN`, repeat the request.
      security: [{token: [admin]}]
      parameters:
        - {$ref: '#/components/parameters/OptionalKey'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/LoadRequest'}}}
      responses:
        '200':
          description: One result per departure, in order.
          content: {application/json: {schema: {$ref: '#/components/schemas/LoadResults'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/departures/{train}/{date}:
    parameters:
      - {$ref: '#/components/parameters/Train'}
      - {$ref: '#/components/parameters/Date'}
    get:
      operationId: getDeparture
      summary: Read a departure's stops and coaches
      security: [{token: [read]}, {token: [retail]}]
      parameters:
        - {$ref: '#/components/parameters/IfMatch'}
        - {$ref: '#/components/parameters/IfNoneMatch'}
      responses:
        '200':
          description: The departure, which `PUT` accepts unchanged.
          headers:
            ETag: {schema: {type: string}, description: 'Changes with the definition, sales status, delay, quotas and blocked seats.'}
          content: {application/json: {schema: {$ref: '#/components/schemas/Departure'}}}
        '304': {description: The departure has a tag of `If-None-Match`.}
        default: {$ref: '#/components/responses/Problem'}
    put:
      operationId: loadDeparture
      summary: Create a departure, or replace its definition
      description: A definition that would drop or move a sold or held seat is rejected.
      security: [{token: [admin]}]
      parameters:
        - {$ref: '#/components/parameters/OptionalKey'}
        - {$ref: '#/components/parameters/IfMatch'}
        - {$ref: '#/components/parameters/IfNoneMatch'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Definition'}}}
      responses:
        '200': {$ref: '#/components/responses/Change'}
        '201': {$ref: '#/components/responses/Change'}
        default: {$ref: '#/components/responses/Problem'}
    delete:
      operationId: retireDeparture
      summary: Retire a departure whose sales are closed, with all lines on it
      security: [{token: [admin]}]
      parameters:
        - name: delete_bookings
          in: query
          description: Until the train has arrived, this must be the number of its purchased bookings, if it has any. `bookings-not-confirmed` reports that number.
          schema: {type: integer, minimum: 0, default: 0}
        - {$ref: '#/components/parameters/OptionalKey'}
        - {$ref: '#/components/parameters/IfMatch'}
        - {$ref: '#/components/parameters/IfNoneMatch'}
      responses:
        '200': {$ref: '#/components/responses/Change'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/departures/{train}/{date}/availability:
    parameters:
      - {$ref: '#/components/parameters/Train'}
      - {$ref: '#/components/parameters/Date'}
    get:
      operationId: getAvailability
      summary: Count the free seats of one range
      security: [{token: [read]}, {token: [retail]}]
      parameters:
        - {$ref: '#/components/parameters/From'}
        - {$ref: '#/components/parameters/To'}
      responses:
        '200':
          description: The free seats by class.
          content: {application/json: {schema: {$ref: '#/components/schemas/Availability'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/departures/{train}/{date}/seats:
    parameters:
      - {$ref: '#/components/parameters/Train'}
      - {$ref: '#/components/parameters/Date'}
    get:
      operationId: getSeatMap
      summary: Read the state of every seat over a range
      security: [{token: [read]}, {token: [retail]}]
      parameters:
        - {$ref: '#/components/parameters/From'}
        - {$ref: '#/components/parameters/To'}
      responses:
        '200':
          description: The seats by coach.
          content: {application/json: {schema: {$ref: '#/components/schemas/SeatMap'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/departures/{train}/{date}/manifest:
    parameters:
      - {$ref: '#/components/parameters/Train'}
      - {$ref: '#/components/parameters/Date'}
    get:
      operationId: getManifest
      summary: List a departure's holds and purchased bookings in order of id
      description: A page also ends at about 128 KiB, so continue until there is no `next_cursor`.
      security: [{token: [read]}]
      parameters:
        - {name: cursor, in: query, schema: {type: string}, description: The `next_cursor` of the previous page.}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: details, in: query, schema: {type: boolean, default: false}, description: '`true` needs the role `details`.'}
      responses:
        '200':
          description: Bookings with only their lines on this departure.
          content: {application/json: {schema: {$ref: '#/components/schemas/ManifestPage'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/departures/{train}/{date}/bookings/{id}:
    parameters:
      - {$ref: '#/components/parameters/Train'}
      - {$ref: '#/components/parameters/Date'}
      - {$ref: '#/components/parameters/BookingId'}
    get:
      operationId: getBookingById
      summary: Read a booking by its id and one of its departures
      security: [{token: [details]}, {token: [retail]}]
      responses:
        '200': {$ref: '#/components/responses/Booking'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/departures/{train}/{date}/sales:
    parameters:
      - {$ref: '#/components/parameters/Train'}
      - {$ref: '#/components/parameters/Date'}
    put:
      operationId: setSalesOpen
      summary: Open or close sales
      security: [{token: [admin]}]
      parameters:
        - {$ref: '#/components/parameters/OptionalKey'}
        - {$ref: '#/components/parameters/IfMatch'}
        - {$ref: '#/components/parameters/IfNoneMatch'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/SalesRequest'}}}
      responses:
        '200': {$ref: '#/components/responses/Change'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/departures/{train}/{date}/delay:
    parameters:
      - {$ref: '#/components/parameters/Train'}
      - {$ref: '#/components/parameters/Date'}
    put:
      operationId: setDelay
      summary: Keep each stop of a late train on sale for longer
      security: [{token: [admin]}]
      parameters:
        - {$ref: '#/components/parameters/OptionalKey'}
        - {$ref: '#/components/parameters/IfMatch'}
        - {$ref: '#/components/parameters/IfNoneMatch'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/DelayRequest'}}}
      responses:
        '200': {$ref: '#/components/responses/Change'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/departures/{train}/{date}/quotas:
    parameters:
      - {$ref: '#/components/parameters/Train'}
      - {$ref: '#/components/parameters/Date'}
    get:
      operationId: getQuotas
      summary: Read the quotas, with their use on each leg
      security: [{token: [read]}]
      responses:
        '200':
          description: The quotas by name.
          content: {application/json: {schema: {$ref: '#/components/schemas/Quotas'}}}
        default: {$ref: '#/components/responses/Problem'}
    post:
      operationId: setQuotas
      summary: Create, replace or remove some quotas
      description: A limit below the tickets in use only stops further sales. No definition or import changes a quota.
      security: [{token: [admin]}]
      parameters:
        - {$ref: '#/components/parameters/OptionalKey'}
        - {$ref: '#/components/parameters/IfMatch'}
        - {$ref: '#/components/parameters/IfNoneMatch'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/QuotasRequest'}}}
      responses:
        '200': {$ref: '#/components/responses/Change'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/departures/{train}/{date}/cancel:
    parameters:
      - {$ref: '#/components/parameters/Train'}
      - {$ref: '#/components/parameters/Date'}
    post:
      operationId: cancelDeparture
      summary: Cancel a departure or some of its stops, and keep its bookings
      security: [{token: [admin]}]
      parameters:
        - {$ref: '#/components/parameters/OptionalKey'}
        - {$ref: '#/components/parameters/IfMatch'}
        - {$ref: '#/components/parameters/IfNoneMatch'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/CancellationRequest'}}}
      responses:
        '200': {$ref: '#/components/responses/Change'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/departures/{train}/{date}/reinstate:
    parameters:
      - {$ref: '#/components/parameters/Train'}
      - {$ref: '#/components/parameters/Date'}
    post:
      operationId: reinstateDeparture
      summary: Undo the cancellation with the same body
      security: [{token: [admin]}]
      parameters:
        - {$ref: '#/components/parameters/OptionalKey'}
        - {$ref: '#/components/parameters/IfMatch'}
        - {$ref: '#/components/parameters/IfNoneMatch'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/CancellationRequest'}}}
      responses:
        '200': {$ref: '#/components/responses/Change'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/departures/{train}/{date}/swap-coaches:
    parameters:
      - {$ref: '#/components/parameters/Train'}
      - {$ref: '#/components/parameters/Date'}
    post:
      operationId: swapCoaches
      summary: Replace the coaches and reseat atomically; safe to repeat
      security: [{token: [admin]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/SwapRequest'}}}
      responses:
        '200': {$ref: '#/components/responses/Reaccommodation'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/departures/{train}/{date}/move-passengers:
    parameters:
      - {$ref: '#/components/parameters/Train'}
      - {$ref: '#/components/parameters/Date'}
    post:
      operationId: movePassengers
      summary: Move bookings to other departures; a repeat moves those that remain
      security: [{token: [admin]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/MoveRequest'}}}
      responses:
        '200': {$ref: '#/components/responses/Reaccommodation'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/departures/{train}/{date}/block-seats:
    parameters:
      - {$ref: '#/components/parameters/Train'}
      - {$ref: '#/components/parameters/Date'}
    post:
      operationId: blockSeats
      summary: Block seats from future sales on all legs
      security: [{token: [admin]}]
      parameters:
        - {$ref: '#/components/parameters/OptionalKey'}
        - {$ref: '#/components/parameters/IfMatch'}
        - {$ref: '#/components/parameters/IfNoneMatch'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/SeatsRequest'}}}
      responses:
        '200': {$ref: '#/components/responses/Change'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/departures/{train}/{date}/unblock-seats:
    parameters:
      - {$ref: '#/components/parameters/Train'}
      - {$ref: '#/components/parameters/Date'}
    post:
      operationId: unblockSeats
      summary: Unblock seats
      security: [{token: [admin]}]
      parameters:
        - {$ref: '#/components/parameters/OptionalKey'}
        - {$ref: '#/components/parameters/IfMatch'}
        - {$ref: '#/components/parameters/IfNoneMatch'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/SeatsRequest'}}}
      responses:
        '200': {$ref: '#/components/responses/Change'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/status:
    get:
      operationId: getStatus
      summary: Read this replica's status
      security: [{token: [read]}]
      responses:
        '200': {$ref: '#/components/responses/Status'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/cluster:
    get:
      operationId: getCluster
      summary: Read every replica's status and counters, as the dashboard does
      security: [{token: [read]}]
      responses:
        '200':
          description: The cluster as this replica sees it.
          content: {application/json: {schema: {$ref: '#/components/schemas/Cluster'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/admin/checkpoint:
    post:
      operationId: startCheckpoint
      summary: Make every replica store a checkpoint
      description: Poll the status to see the effect.
      security: [{token: [admin]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/EmptyRequest'}}}
      responses:
        '202': {$ref: '#/components/responses/Status'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/admin/digest:
    post:
      operationId: computeDigest
      summary: Make every replica compute its digest at one position
      description: Poll the status to see the effect.
      security: [{token: [admin]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/EmptyRequest'}}}
      responses:
        '202': {$ref: '#/components/responses/Status'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/admin/transfer-leadership:
    post:
      operationId: transferLeadership
      summary: Make this replica hand over leadership, if it leads
      description: Poll the status to see the effect.
      security: [{token: [admin]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/TransferRequest'}}}
      responses:
        '202': {$ref: '#/components/responses/Status'}
        default: {$ref: '#/components/responses/Problem'}
  /livez:
    get:
      operationId: checkLiveness
      summary: Check that the replica's core thread responds
      security: []
      responses:
        '200':
          description: The replica is alive, with or without a quorum.
          content: {application/json: {schema: {$ref: '#/components/schemas/Health'}}}
        default: {$ref: '#/components/responses/Problem'}
  /readyz:
    get:
      operationId: checkReadiness
      summary: Check that the replica accepts requests, votes and is a complete copy
      description: >-
        The type of a 503 is the reason. A replica that refuses only sales is ready unless another one does better, and
        `sales` then names the reason.
      security: []
      responses:
        '200':
          description: The replica is ready.
          content: {application/json: {schema: {$ref: '#/components/schemas/Health'}}}
        default: {$ref: '#/components/responses/Problem'}
  /readyz/sales:
    get:
      operationId: checkSales
      summary: Check that sales through this replica are running
      description: The type of a 503 is the reason.
      security: []
      responses:
        '200':
          description: Sales are running.
          content: {application/json: {schema: {$ref: '#/components/schemas/Health'}}}
        default: {$ref: '#/components/responses/Problem'}
  /metrics:
    get:
      operationId: getMetrics
      summary: Read Prometheus metrics
      security: [{token: [read]}]
      responses:
        '200':
          description: The text exposition format.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Problem'}
  /openapi.yaml:
    get:
      operationId: getDescription
      summary: Read this document
      security: []
      responses:
        '200':
          description: This document.
          content: {application/yaml: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Problem'}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: The `token` of a `client*.properties` file.}

  parameters:
    Key:
      name: Idempotency-Key
      in: header
      required: true
      description: 1 to 255 printable ASCII characters, optionally in double quotes. Prefer the timed form `cinnabar-until-SECONDS-TEXT`, which expires at that Unix time, at most 48 hours ahead. Unless it is a random UUID, it is scoped to the token's name.
      schema: {type: string, minLength: 1, maxLength: 257}
    OptionalKey:
      name: Idempotency-Key
      in: header
      description: Makes a retry return the first result.
      schema: {type: string, minLength: 1, maxLength: 257}
    IfMatch: {name: If-Match, in: header, schema: {type: string}, description: 'The departure must have one of these ETags, or for `*`, exist.'}
    IfNoneMatch: {name: If-None-Match, in: header, schema: {type: string}, description: 'The departure must have none of these ETags, or for `*`, not exist.'}
    Reference: {name: reference, in: path, required: true, schema: {type: string}, description: From a receipt.}
    BookingId: {name: id, in: path, required: true, schema: {$ref: '#/components/schemas/BookingId'}}
    Train: {name: train, in: path, required: true, schema: {$ref: '#/components/schemas/Label'}}
    Date: {name: date, in: path, required: true, schema: {$ref: '#/components/schemas/Date'}}
    From: {name: from, in: query, schema: {$ref: '#/components/schemas/From'}}
    To: {name: to, in: query, schema: {$ref: '#/components/schemas/To'}}

  responses:
    Reaccommodation:
      description: The bookings that moved, and those that did not fit.
      content: {application/json: {schema: {$ref: '#/components/schemas/ReaccommodationReport'}}}
    NewBooking:
      description: The new booking.
      headers:
        Location: {schema: {type: string}, description: The booking's path.}
      content: {application/json: {schema: {$ref: '#/components/schemas/Receipt'}}}
    Receipt:
      description: The booking after the command.
      content: {application/json: {schema: {$ref: '#/components/schemas/Receipt'}}}
    Booking:
      description: The booking.
      content: {application/json: {schema: {$ref: '#/components/schemas/Booking'}}}
    Change:
      description: What the command did to the departure.
      content: {application/json: {schema: {$ref: '#/components/schemas/Change'}}}
    Status:
      description: The replica's status.
      content: {application/json: {schema: {$ref: '#/components/schemas/Status'}}}
    Problem:
      description: A rejection or a failure. `ProblemType` gives the status of each type.
      headers:
        Retry-After: {schema: {type: integer}, description: 'Seconds, with status 503 and with `request-in-progress`.'}
        WWW-Authenticate: {schema: {type: string}, description: With status 401.}
      content: {application/problem+json: {schema: {$ref: '#/components/schemas/Problem'}}}

  schemas:
    Label: {type: string, minLength: 1, maxLength: 48, description: At most 48 bytes of UTF-8.}
    Date: {type: string, format: date, description: The service date.}
    Time: {type: string, format: date-time}
    From: {type: string, description: 'A stop code or name; `CODE#2` is the second call. Default: the first stop.'}
    To: {type: string, description: 'A stop code or name. Default: the last stop.'}
    BookingId: {type: string, description: 'A UUID, or 32 hexadecimal digits. Unique on each departure.'}
    Version: {type: integer, minimum: 1, description: '1 for a new booking, and one more with each accepted command.'}
    SaleTime: {type: string, format: date-time, description: 'When it was purchased, in whole seconds. Absent if before release 0.3.'}
    Seller: {type: string, description: 'The name of the token that created it. Absent without TLS, and if before release 0.3.'}
    Details: {type: string, contentEncoding: base64, maxLength: 174764, description: Up to 128 KiB of opaque bytes.}
    HoldMillis: {type: integer, minimum: 1, maximum: 86400000, default: 900000}
    Count: {type: integer, format: int64, minimum: 0}
    SeatProperty: {type: string, pattern: '^[A-Z][A-Z0-9_]{0,47}$', description: 'Such as the place properties of OSDM. A seat with one that starts with `WHEELCHAIR` is sold only to a line that requires it.'}
    SeatProperties: {type: array, maxItems: 32, items: {$ref: '#/components/schemas/SeatProperty'}}
    Gender: {type: string, enum: [LADIES, MEN], description: Only lines with this gender share the compartment on its legs.}
    CoachKind: {type: string, enum: [SEATS, BERTHS]}
    LineNumbers:
      description: 'Default: all lines. In an exchange, they are distinct, and in the order of the lines that replace them.'
      type: array
      minItems: 1
      items: {type: integer, minimum: 0, maximum: 31}
    LineRequests:
      description: On at most 8 departures, with at most 64 seats on each.
      type: array
      minItems: 1
      maxItems: 32
      items: {$ref: '#/components/schemas/LineRequest'}
    HoldRequest:
      description: Without an `id`, the replica derives one from the `Idempotency-Key`.
      type: object
      additionalProperties: false
      required: [lines]
      properties:
        id: {$ref: '#/components/schemas/BookingId'}
        lines: {$ref: '#/components/schemas/LineRequests'}
        hold_millis: {$ref: '#/components/schemas/HoldMillis'}
    BuyRequest:
      description: Without an `id`, the replica derives one from the `Idempotency-Key`.
      type: object
      additionalProperties: false
      required: [lines]
      properties:
        id: {$ref: '#/components/schemas/BookingId'}
        lines: {$ref: '#/components/schemas/LineRequests'}
        details: {$ref: '#/components/schemas/Details'}
    VersionRequest:
      type: object
      additionalProperties: false
      required: [expected_version]
      properties:
        expected_version: {$ref: '#/components/schemas/Version'}
    EraseRequest:
      type: object
      additionalProperties: false
      properties:
        expected_version: {$ref: '#/components/schemas/Version'}
    PurchaseRequest:
      type: object
      additionalProperties: false
      required: [expected_version]
      properties:
        expected_version: {$ref: '#/components/schemas/Version'}
        details: {$ref: '#/components/schemas/Details'}
    ExtendRequest:
      type: object
      additionalProperties: false
      required: [expected_version]
      properties:
        expected_version: {$ref: '#/components/schemas/Version'}
        hold_millis: {$ref: '#/components/schemas/HoldMillis'}
    CancelRequest:
      type: object
      additionalProperties: false
      required: [expected_version]
      properties:
        expected_version: {$ref: '#/components/schemas/Version'}
        line_numbers: {$ref: '#/components/schemas/LineNumbers'}
        seats:
          description: Instead of `line_numbers`. The labels must equal those of the booking. An item without labels is one ticket without a seat.
          type: array
          minItems: 1
          maxItems: 512
          items:
            type: object
            additionalProperties: false
            required: [line_number]
            properties:
              line_number: {type: integer, minimum: 0, maximum: 31}
              coach: {$ref: '#/components/schemas/Label'}
              seat: {$ref: '#/components/schemas/Label'}
    RemovedLineNumbers: {type: array, items: {type: integer, minimum: 0, maximum: 31}, description: May be empty.}
    AmendRequest:
      description: It needs lines to remove or to add. Only a purchased booking takes `details`; without them it keeps its own.
      type: object
      additionalProperties: false
      required: [expected_version]
      properties:
        expected_version: {$ref: '#/components/schemas/Version'}
        remove_line_numbers: {$ref: '#/components/schemas/RemovedLineNumbers'}
        add_lines: {type: array, maxItems: 32, items: {$ref: '#/components/schemas/LineRequest'}}
        details: {$ref: '#/components/schemas/Details'}
    HoldExchangeRequest:
      type: object
      additionalProperties: false
      required: [expected_version, remove_line_numbers, hold, expected_hold_version]
      properties:
        expected_version: {$ref: '#/components/schemas/Version'}
        remove_line_numbers: {$ref: '#/components/schemas/RemovedLineNumbers'}
        hold: {type: string, description: The hold's reference.}
        expected_hold_version: {$ref: '#/components/schemas/Version'}
        details: {$ref: '#/components/schemas/Details'}
    ExchangeRequest:
      description: Without `details`, the booking keeps its own. A line without `travel_class` or `seat_count` takes that of the replaced lines; if those differ, the answer is 400. With as many lines as it replaces, each that covers part of a route also keeps an omitted `from` or `to`.
      type: object
      additionalProperties: false
      required: [expected_version, lines]
      properties:
        expected_version: {$ref: '#/components/schemas/Version'}
        line_numbers: {$ref: '#/components/schemas/LineNumbers'}
        lines: {$ref: '#/components/schemas/LineRequests'}
        details: {$ref: '#/components/schemas/Details'}
    LineRequest:
      description: Either exactly `seats`, or the best available `seat_count` seats of `travel_class`.
      type: object
      additionalProperties: false
      required: [train, date]
      properties:
        train: {$ref: '#/components/schemas/Label'}
        date: {$ref: '#/components/schemas/Date'}
        from: {$ref: '#/components/schemas/From'}
        to: {$ref: '#/components/schemas/To'}
        seats: {type: array, minItems: 1, maxItems: 64, items: {$ref: '#/components/schemas/Seat'}}
        travel_class: {type: string, description: 'Default, except in an exchange: the class with the most seats.'}
        seat_count: {type: integer, minimum: 1, maximum: 64, description: 'Default, except in an exchange: 1.'}
        quota: {type: string, description: The exact name of a quota from which each seat takes a ticket. An exchange does not inherit it.}
        without_seat: {type: boolean, default: false, description: 'Takes only `seat_count` tickets of the `quota`, which are both required.'}
        required_properties: {$ref: '#/components/schemas/SeatProperties'}
        preferred_properties: {$ref: '#/components/schemas/SeatProperties'}
        whole_compartment: {type: boolean, default: false, description: Takes every seat of the smallest empty compartment with at least `seat_count`.}
        compartment_gender: {$ref: '#/components/schemas/Gender'}
    Seat:
      type: object
      additionalProperties: false
      required: [coach, seat]
      properties:
        coach: {$ref: '#/components/schemas/Label'}
        seat: {$ref: '#/components/schemas/Label'}
    Range:
      type: object
      additionalProperties: false
      required: [train, date]
      properties:
        train: {$ref: '#/components/schemas/Label'}
        date: {$ref: '#/components/schemas/Date'}
        from: {$ref: '#/components/schemas/From'}
        to: {$ref: '#/components/schemas/To'}
    AvailabilityRequest:
      type: object
      additionalProperties: false
      required: [ranges]
      properties:
        ranges: {type: array, minItems: 1, maxItems: 64, items: {$ref: '#/components/schemas/Range'}}
    LoadRequest:
      type: object
      additionalProperties: false
      required: [departures]
      properties:
        departures: {type: array, minItems: 1, maxItems: 100, items: {$ref: '#/components/schemas/Definition'}}
    SalesRequest:
      type: object
      additionalProperties: false
      required: [open]
      properties:
        open: {type: boolean}
    SeatsRequest:
      type: object
      additionalProperties: false
      required: [seats]
      properties:
        seats: {type: array, minItems: 1, maxItems: 8192, items: {$ref: '#/components/schemas/Seat'}}
    EmptyRequest:
      type: object
      additionalProperties: false
    TransferRequest:
      type: object
      additionalProperties: false
      properties:
        replica_id: {type: integer, minimum: 0, maximum: 254, description: 'Default: the most up-to-date follower.'}
    Definition:
      description: The `train` and `date` are required unless the path has them.
      type: object
      additionalProperties: false
      required: [stops, coaches]
      properties:
        train: {$ref: '#/components/schemas/Label'}
        date: {$ref: '#/components/schemas/Date'}
        stops: {type: array, minItems: 2, maxItems: 128, items: {$ref: '#/components/schemas/Stop'}}
        coaches: {type: array, minItems: 1, maxItems: 32, items: {$ref: '#/components/schemas/Coach'}}
        sales_open: {type: boolean, description: 'Must be the current value, or true for a new departure.'}
        sales_close_time: {$ref: '#/components/schemas/Time'}
        retire_time: {$ref: '#/components/schemas/Time'}
    Stop:
      type: object
      additionalProperties: false
      required: [code]
      properties:
        code: {$ref: '#/components/schemas/Label'}
        name: {type: string, maxLength: 255, description: 'At most 255 bytes of UTF-8. Default: the code.'}
        arrival_time: {$ref: '#/components/schemas/Time'}
        departure_time: {$ref: '#/components/schemas/Time'}
        pickup_allowed: {type: boolean, default: true}
        drop_off_allowed: {type: boolean, default: true}
    Coach:
      description: Adjacent labels count as seats together. The default `kind` is `SEATS`.
      type: object
      additionalProperties: false
      required: [label, travel_class, seat_labels]
      properties:
        label: {$ref: '#/components/schemas/Label'}
        travel_class: {$ref: '#/components/schemas/Label'}
        kind: {$ref: '#/components/schemas/CoachKind'}
        seat_labels: {type: array, minItems: 1, maxItems: 256, items: {$ref: '#/components/schemas/Label'}}
        seat_properties:
          description: The labels of the seats that have each property. A departure has up to 32 properties.
          type: object
          propertyNames: {$ref: '#/components/schemas/SeatProperty'}
          additionalProperties: {type: array, items: {$ref: '#/components/schemas/Label'}}
        compartments:
          description: The labels of each, which are adjacent in `seat_labels`.
          type: array
          items: {type: array, minItems: 1, maxItems: 64, items: {$ref: '#/components/schemas/Label'}}
    Departure:
      type: object
      additionalProperties: false
      required: [train, date, sales_open, stops, coaches]
      properties:
        train: {$ref: '#/components/schemas/Label'}
        date: {$ref: '#/components/schemas/Date'}
        sales_open: {type: boolean}
        sales_close_time: {$ref: '#/components/schemas/Time'}
        retire_time: {$ref: '#/components/schemas/Time'}
        stops: {type: array, items: {$ref: '#/components/schemas/Stop'}}
        coaches: {type: array, items: {$ref: '#/components/schemas/Coach'}}
    Export:
      type: object
      additionalProperties: false
      required: [log_index, event_cursor, bookings]
      properties:
        log_index: {type: integer}
        event_cursor: {type: string, description: The events after it are exactly those that the export lacks.}
        bookings: {type: array, items: {$ref: '#/components/schemas/Booking'}}
    EventPage:
      type: object
      additionalProperties: false
      required: [events, next_cursor, is_current]
      properties:
        events: {type: array, items: {$ref: '#/components/schemas/Event'}}
        next_cursor: {type: string, description: The `after` of the next request. It advances even without events.}
        is_current: {type: boolean, description: Whether the page reaches past every command that was acknowledged before the request.}
    Event:
      type: object
      additionalProperties: false
      required: [cursor, time, type]
      properties:
        cursor: {type: string, description: Unique. Cursors sort as text in the order of their events.}
        time: {$ref: '#/components/schemas/Time'}
        type:
          type: string
          description: 'Later releases add types. Known: BOOKING_HELD, BOOKING_BOUGHT, BOOKING_PURCHASED, BOOKING_EXTENDED, BOOKING_RELEASED, BOOKING_CANCELLED, BOOKING_EXCHANGED, BOOKING_AMENDED, BOOKING_DETAILS_ERASED, BOOKING_EXPIRED, BOOKING_RETIRED, BOOKING_REMAPPED, BOOKING_RESEATED, BOOKING_REACCOMMODATED, DEPARTURE_CANCELLED, DEPARTURE_REINSTATED, DEPARTURE_CREATED, DEPARTURE_REPLACED, DEPARTURE_STATUS_CHANGED, DEPARTURE_DELAYED, DEPARTURE_QUOTAS_CHANGED, DEPARTURE_SEATS_BLOCKED, DEPARTURE_SEATS_UNBLOCKED, DEPARTURE_RETIRED.'
        token_name: {type: string, description: 'Absent without TLS, and if time caused the event.'}
        booking: {$ref: '#/components/schemas/BookingChange'}
        departure: {$ref: '#/components/schemas/DepartureChange'}
    BookingChange:
      description: BOOKING_EXPIRED, BOOKING_RETIRED, BOOKING_REMAPPED and BOOKING_RESEATED have only the lines on one departure, and keep the status and version.
      type: object
      additionalProperties: false
      required: [id, reference, status, version, lines_before, lines_after]
      properties:
        id: {$ref: '#/components/schemas/BookingId'}
        reference: {type: string}
        status: {type: string, enum: [HELD, PURCHASED, RELEASED, CANCELLED]}
        version: {$ref: '#/components/schemas/Version'}
        expiry_time: {$ref: '#/components/schemas/Time'}
        sale_time: {$ref: '#/components/schemas/SaleTime'}
        seller: {$ref: '#/components/schemas/Seller'}
        lines_before: {type: array, items: {$ref: '#/components/schemas/Line'}}
        lines_after: {type: array, items: {$ref: '#/components/schemas/Line'}}
    DepartureChange:
      type: object
      additionalProperties: false
      required: [train, date, status, delay_minutes, cancelled]
      properties:
        train: {$ref: '#/components/schemas/Label'}
        date: {$ref: '#/components/schemas/Date'}
        status: {type: string, description: As in `DepartureSummary`.}
        delay_minutes: {type: integer}
        cancelled: {type: boolean}
        cancelled_stop_indexes: {$ref: '#/components/schemas/CancelledStopIndexes'}
        seats: {type: array, items: {$ref: '#/components/schemas/Seat'}, description: Those that were blocked or unblocked.}
        quotas: {type: array, items: {$ref: '#/components/schemas/Quota'}, description: 'All of them, after DEPARTURE_QUOTAS_CHANGED.'}
    DeparturePage:
      type: object
      additionalProperties: false
      required: [departures]
      properties:
        log_index: {type: integer, description: 'With `limit=all`, the log entry after which the list was read.'}
        event_cursor: {type: string, description: 'With `limit=all`, the cursor of the change feed at that entry.'}
        departures: {type: array, items: {$ref: '#/components/schemas/DepartureSummary'}}
        next_cursor: {type: string, description: Absent on the last page.}
    DepartureSummary:
      type: object
      additionalProperties: false
      required: [train, date, status, sales_open, has_bookings, delay_minutes, definition_hash, origin, removed_from_timetable, cancelled]
      properties:
        train: {$ref: '#/components/schemas/Label'}
        date: {$ref: '#/components/schemas/Date'}
        status:
          type: string
          enum: [CLOSED, OPEN, WITHDRAWN, RETIRED]
          description: What commands have set. An operator closes and retires; an import withdraws.
        sales_open: {type: boolean, description: Whether any stop is on sale now.}
        has_bookings: {type: boolean, description: Purchased ones or unexpired holds.}
        delay_minutes: {type: integer}
        cancelled: {type: boolean}
        cancelled_stop_indexes: {$ref: '#/components/schemas/CancelledStopIndexes'}
        definition_hash: {type: integer, description: Changes with the definition.}
        origin:
          type: string
          enum: [UNKNOWN, OPERATOR, IMPORT]
          description: Who loaded the current definition; unknown if that was before release 0.2.0.
        import_source: {type: string, description: What the last import recorded.}
        removed_from_timetable: {type: boolean, description: Whether the last import found it gone from its timetable.}
    CancellationRequest:
      type: object
      additionalProperties: false
      properties:
        stops: {type: array, minItems: 1, maxItems: 128, items: {type: string}, description: 'Stop codes or names; `CODE#2` is only the second call. Default: the whole departure.'}
    CancelledStopIndexes: {type: array, items: {type: integer}, description: Indexes in the departure's `stops`. Absent if none is cancelled.}
    SwapRequest:
      type: object
      additionalProperties: false
      required: [coaches]
      properties:
        coaches: {type: array, minItems: 1, maxItems: 32, items: {$ref: '#/components/schemas/Coach'}}
        dry_run: {type: boolean, default: false}
    MoveRequest:
      type: object
      additionalProperties: false
      required: [targets]
      properties:
        targets:
          description: In order of preference.
          type: array
          minItems: 1
          maxItems: 16
          items:
            type: object
            additionalProperties: false
            required: [train, date]
            properties:
              train: {$ref: '#/components/schemas/Label'}
              date: {$ref: '#/components/schemas/Date'}
        booking_ids: {type: array, minItems: 1, items: {$ref: '#/components/schemas/BookingId'}, description: 'Default: the bookings that a cancellation affects.'}
        dry_run: {type: boolean, default: false}
    ReaccommodationReport:
      type: object
      additionalProperties: false
      required: [applied, moved, unplaced]
      properties:
        applied: {type: boolean, description: 'False for a dry run, and for a swap with unplaced bookings. `moved` is then a forecast.'}
        moved:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [id, reference, has_other_departures, lines_before, lines_after]
            properties:
              id: {$ref: '#/components/schemas/BookingId'}
              reference: {type: string}
              has_other_departures: {type: boolean, description: Whether a connection may need a check.}
              lines_before: {type: array, items: {$ref: '#/components/schemas/Line'}}
              lines_after: {type: array, items: {$ref: '#/components/schemas/Line'}}
        unplaced:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [id, reference, lines, causes]
            properties:
              id: {$ref: '#/components/schemas/BookingId'}
              reference: {type: string}
              lines: {type: array, items: {$ref: '#/components/schemas/Line'}}
              causes: {type: array, items: {type: string}, description: 'A rejection such as `SOLD_OUT` for each departure tried, or one about the booking.'}
    Quota:
      type: object
      additionalProperties: false
      required: [name, limit]
      properties:
        name: {$ref: '#/components/schemas/Label'}
        limit: {type: integer, minimum: 0, maximum: 100000, description: The most tickets that are sold or held on each leg.}
        travel_class: {type: string, description: 'The only class whose seats it covers. Default: any.'}
        without_seat: {type: boolean, default: false, description: Whether its tickets have no seat.}
    QuotasRequest:
      type: object
      additionalProperties: false
      properties:
        set: {type: array, maxItems: 64, items: {$ref: '#/components/schemas/Quota'}}
        remove: {type: array, maxItems: 64, items: {$ref: '#/components/schemas/Label'}}
    Quotas:
      type: object
      additionalProperties: false
      required: [train, date, stops, quotas]
      properties:
        train: {$ref: '#/components/schemas/Label'}
        date: {$ref: '#/components/schemas/Date'}
        stops: {type: array, items: {type: string}, description: The codes. Each but the last starts a leg.}
        quotas:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [name, limit, without_seat, used_counts]
            properties:
              name: {$ref: '#/components/schemas/Label'}
              limit: {type: integer}
              travel_class: {$ref: '#/components/schemas/Label'}
              without_seat: {type: boolean}
              used_counts: {type: array, items: {type: integer}, description: The sold and held tickets on each leg.}
    QuotaCounts:
      description: Absent if the departure has no quotas.
      type: array
      items:
        type: object
        additionalProperties: false
        required: [name, without_seat, free_count]
        properties:
          name: {$ref: '#/components/schemas/Label'}
          travel_class: {$ref: '#/components/schemas/Label'}
          without_seat: {type: boolean}
          free_count: {type: integer, description: 'The tickets left on every leg of the range, whether or not seats are free.'}
    DelayRequest:
      type: object
      additionalProperties: false
      required: [minutes]
      properties:
        minutes: {type: integer, minimum: 0, maximum: 10080}
    Change:
      type: object
      additionalProperties: false
      required: [change]
      properties:
        change: {type: string, enum: [UNCHANGED, CREATED, UPDATED, REMOVED]}
    Receipt:
      description: An exchange or a cancellation may change the `reference`; earlier ones stay valid. Only a hold has an `expiry_time`.
      type: object
      additionalProperties: false
      required: [id, reference, status, version, added_lines]
      properties:
        id: {$ref: '#/components/schemas/BookingId'}
        reference: {type: string}
        status: {type: string, enum: [HELD, PURCHASED, RELEASED, CANCELLED]}
        version: {type: integer, minimum: 0, description: 0 only for an erasure after the booking has ended.}
        expiry_time: {$ref: '#/components/schemas/Time'}
        added_lines: {type: array, items: {$ref: '#/components/schemas/Line'}}
    Booking:
      type: object
      additionalProperties: false
      required: [id, reference, status, version, lines, details]
      properties:
        id: {$ref: '#/components/schemas/BookingId'}
        reference: {type: string}
        status: {type: string, enum: [HELD, PURCHASED]}
        version: {$ref: '#/components/schemas/Version'}
        expiry_time: {$ref: '#/components/schemas/Time'}
        lines: {type: array, items: {$ref: '#/components/schemas/Line'}}
        details: {$ref: '#/components/schemas/Details'}
        sale_time: {$ref: '#/components/schemas/SaleTime'}
        seller: {$ref: '#/components/schemas/Seller'}
        disrupted_line_numbers: {type: array, items: {type: integer}, description: 'The lines whose train, or first or last stop, is cancelled. Absent if none.'}
    Line:
      type: object
      additionalProperties: false
      required: [line_number, train, date, from, to, seats]
      properties:
        line_number: {type: integer}
        train: {$ref: '#/components/schemas/Label'}
        date: {$ref: '#/components/schemas/Date'}
        from: {$ref: '#/components/schemas/Call'}
        to: {$ref: '#/components/schemas/Call'}
        seats: {type: array, items: {$ref: '#/components/schemas/BookedSeat'}}
        quota: {$ref: '#/components/schemas/Label'}
        without_seat_count: {type: integer, description: The tickets of a line whose `seats` is empty.}
        whole_compartment: {type: boolean}
        compartment_gender: {$ref: '#/components/schemas/Gender'}
    Call:
      description: One end of a range, with the departure time at its start or the arrival time at its end.
      type: object
      additionalProperties: false
      required: [code, name]
      properties:
        code: {$ref: '#/components/schemas/Label'}
        name: {type: string}
        time: {$ref: '#/components/schemas/Time'}
    BookedSeat:
      type: object
      additionalProperties: false
      required: [coach, seat, travel_class]
      properties:
        coach: {$ref: '#/components/schemas/Label'}
        seat: {$ref: '#/components/schemas/Label'}
        travel_class: {$ref: '#/components/schemas/Label'}
    Availability:
      type: object
      additionalProperties: false
      required: [train, date, from, to, sales_open, classes]
      properties:
        train: {$ref: '#/components/schemas/Label'}
        date: {$ref: '#/components/schemas/Date'}
        from: {$ref: '#/components/schemas/Call'}
        to: {$ref: '#/components/schemas/Call'}
        sales_open: {type: boolean, description: Also false once the train has left `from`.}
        classes: {type: array, items: {$ref: '#/components/schemas/ClassCount'}}
        quotas: {$ref: '#/components/schemas/QuotaCounts'}
    TripPage:
      type: object
      additionalProperties: false
      required: [trips]
      properties:
        trips: {type: array, items: {$ref: '#/components/schemas/Trip'}}
        next_cursor: {type: string, description: Absent on the last page.}
    Trip:
      type: object
      additionalProperties: false
      required: [train, date, from, to, from_call, to_call, delay_minutes, cancelled, sales_open, classes]
      properties:
        train: {$ref: '#/components/schemas/Label'}
        date: {$ref: '#/components/schemas/Date'}
        from: {$ref: '#/components/schemas/Call'}
        to: {$ref: '#/components/schemas/Call'}
        from_call: {type: string, description: 'The `from` of a line for this trip: the code, or `CODE#N` if the train calls there again.'}
        to_call: {type: string, description: The `to` of that line.}
        delay_minutes: {type: integer, description: The times do not include it.}
        cancelled: {type: boolean, description: 'Whether the train, or its call at either station, is cancelled.'}
        sales_open: {type: boolean, description: Also false once the train has left `from`.}
        classes: {type: array, items: {$ref: '#/components/schemas/ClassCount'}}
        quotas: {$ref: '#/components/schemas/QuotaCounts'}
    Stations:
      type: object
      additionalProperties: false
      required: [stations]
      properties:
        stations:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [code, name]
            properties:
              code: {$ref: '#/components/schemas/Label'}
              name: {type: string}
              time_zone: {type: string, description: An IANA name. Absent if none is set.}
    TimeZonesRequest:
      type: object
      additionalProperties: false
      required: [time_zones]
      properties:
        time_zones:
          description: IANA names by station code. An empty name removes the zone.
          type: object
          minProperties: 1
          maxProperties: 4096
          additionalProperties: {type: string}
    ClassCount:
      type: object
      additionalProperties: false
      required: [travel_class, free_seat_count, seat_count]
      properties:
        travel_class: {$ref: '#/components/schemas/Label'}
        free_seat_count: {type: integer, description: Without wheelchair spaces.}
        seat_count: {type: integer}
    AvailabilityResults:
      type: object
      additionalProperties: false
      required: [results]
      properties:
        results: {type: array, items: {$ref: '#/components/schemas/AvailabilityResult'}}
    AvailabilityResult:
      description: Exactly one of the two.
      type: object
      additionalProperties: false
      properties:
        value: {$ref: '#/components/schemas/Availability'}
        problem: {$ref: '#/components/schemas/Problem'}
    LoadResults:
      type: object
      additionalProperties: false
      required: [results]
      properties:
        results: {type: array, items: {$ref: '#/components/schemas/LoadResult'}}
    LoadResult:
      description: Exactly one of the two.
      type: object
      additionalProperties: false
      properties:
        value: {$ref: '#/components/schemas/Change'}
        problem: {$ref: '#/components/schemas/Problem'}
    SeatMap:
      type: object
      additionalProperties: false
      required: [train, date, from, to, coaches]
      properties:
        train: {$ref: '#/components/schemas/Label'}
        date: {$ref: '#/components/schemas/Date'}
        from: {$ref: '#/components/schemas/Call'}
        to: {$ref: '#/components/schemas/Call'}
        coaches: {type: array, items: {$ref: '#/components/schemas/CoachMap'}}
    CoachMap:
      type: object
      additionalProperties: false
      required: [coach, travel_class, kind, seats]
      properties:
        coach: {$ref: '#/components/schemas/Label'}
        travel_class: {$ref: '#/components/schemas/Label'}
        kind: {$ref: '#/components/schemas/CoachKind'}
        seats: {type: array, items: {$ref: '#/components/schemas/SeatState'}}
    SeatState:
      type: object
      additionalProperties: false
      required: [seat, state]
      properties:
        seat: {$ref: '#/components/schemas/Label'}
        state: {type: string, enum: [FREE, BLOCKED, HELD, SOLD]}
        properties: {$ref: '#/components/schemas/SeatProperties'}
        compartment: {type: string, description: The label of the first seat of its compartment.}
        genders: {type: array, items: {$ref: '#/components/schemas/Gender'}, description: Those of the lines that have it on a leg of the range.}
    ManifestPage:
      type: object
      additionalProperties: false
      required: [bookings]
      properties:
        bookings: {type: array, items: {$ref: '#/components/schemas/Booking'}}
        next_cursor: {type: string}
    Health:
      type: object
      additionalProperties: false
      required: [status]
      properties:
        status: {type: string, const: ok}
        sales: {$ref: '#/components/schemas/SalesState'}
    SalesState:
      description: Whether sales are running, and if not, why. Only a cluster can be `UNREACHABLE`.
      type: string
      enum: [RUNNING, MEMORY_FULL, DISK_FULL, CERTIFICATE_EXPIRED, OVERLOADED, CLOCK_UNSYNCHRONIZED, STALLED, NO_LEADER, RECOVERING, DRAINING, UNREACHABLE]
    Status:
      type: object
      additionalProperties: false
      required:
        - replica_id
        - role
        - term
        - serving
        - voting
        - complete
        - sales
        - disk_stalled
        - version
        - commit_index
        - applied_index
        - position
        - lag_entries
        - checkpoint_index
        - checkpointing
        - state_bytes
        - segment_count
        - repair_count
        - start_time
        - digests
        - recovery
      properties:
        replica_id: {type: integer}
        role: {type: string, enum: [FOLLOWER, CANDIDATE, LEADER, READER]}
        term: {$ref: '#/components/schemas/Count'}
        leader_id: {type: integer}
        serving: {type: boolean}
        voting: {type: boolean}
        complete: {type: boolean, description: Whether the replica holds the whole state and keeps it on disk.}
        sales: {$ref: '#/components/schemas/SalesState'}
        disk_stalled: {type: boolean, description: Whether a sync hangs.}
        version: {type: string, description: Of the replica's software.}
        cluster_version: {type: integer, description: The format version that the replica writes.}
        max_cluster_version: {type: integer, description: The last format version of its software.}
        site: {type: string, description: The replica's data centre. Absent if it has none.}
        certificate_expiry_time: {$ref: '#/components/schemas/Time'}
        commit_index: {$ref: '#/components/schemas/Count'}
        applied_index: {$ref: '#/components/schemas/Count'}
        position: {$ref: '#/components/schemas/Count'}
        lag_entries: {$ref: '#/components/schemas/Count'}
        checkpoint_index: {$ref: '#/components/schemas/Count'}
        checkpointing: {type: boolean}
        state_bytes: {$ref: '#/components/schemas/Count'}
        segment_count: {$ref: '#/components/schemas/Count'}
        repair_count: {$ref: '#/components/schemas/Count'}
        start_time: {$ref: '#/components/schemas/Time'}
        digests: {type: array, items: {$ref: '#/components/schemas/Digest'}}
        recovery: {$ref: '#/components/schemas/Recovery'}
    Digest:
      type: object
      additionalProperties: false
      required: [index, position, digest]
      properties:
        index: {$ref: '#/components/schemas/Count'}
        position: {$ref: '#/components/schemas/Count'}
        digest: {type: string, pattern: '^[0-9a-f]{16}$'}
    Recovery:
      description: The current or latest recovery.
      type: object
      additionalProperties: false
      required: [route, pending_segment_count, bytes_by_replica, changed_bytes, timeline]
      properties:
        route: {type: string, enum: [none, replay, transfer]}
        pending_segment_count: {$ref: '#/components/schemas/Count'}
        bytes_by_replica: {type: array, items: {$ref: '#/components/schemas/Count'}}
        changed_bytes: {$ref: '#/components/schemas/Count'}
        timeline: {type: array, items: {$ref: '#/components/schemas/RecoveryEvent'}}
        remainder:
          description: An estimate of what a running transfer has yet to receive, or a replay to execute.
          type: object
          additionalProperties: false
          required: [missing_bytes]
          properties:
            missing_bytes: {$ref: '#/components/schemas/Count'}
            seconds: {type: integer, description: Absent until a rate is known.}
    RecoveryEvent:
      type: object
      additionalProperties: false
      required: [name, millis]
      properties:
        name: {type: string}
        millis: {type: integer, description: Since the process started.}
    Cluster:
      type: object
      additionalProperties: false
      required:
        - cluster_id
        - replica_id
        - sales
        - summary
        - warnings
        - voting_count
        - complete_count
        - failure_tolerance
        - membership
        - replicas
        - readers
        - hot_trains
        - latency_bounds_seconds
      properties:
        cluster_id: {type: string, format: uuid}
        replica_id: {type: integer}
        sales: {$ref: '#/components/schemas/SalesState'}
        summary: {type: string, description: For people. Programs use `sales`.}
        warnings: {type: array, items: {type: string}}
        voting_count: {$ref: '#/components/schemas/Count'}
        complete_count: {$ref: '#/components/schemas/Count'}
        failure_tolerance: {type: integer, description: Voting replicas beyond a majority. Negative without a majority.}
        membership:
          type: object
          additionalProperties: false
          required: [phase, voters, target_voters]
          properties:
            phase: {type: string, enum: [STABLE, LEARNING, JOINT, LEAVING]}
            voters: {type: array, items: {type: integer}}
            target_voters: {type: array, items: {type: integer}, description: The voters once the change has ended.}
        replicas: {type: array, items: {$ref: '#/components/schemas/Member'}}
        readers: {type: array, items: {$ref: '#/components/schemas/Reader'}}
        hot_trains: {type: array, items: {$ref: '#/components/schemas/HotTrain'}}
        latency_bounds_seconds: {type: array, items: {type: number}}
    Reader:
      description: A reader that is silent has only a name, an address and a site.
      type: object
      additionalProperties: false
      required: [name, address, serving]
      properties:
        name: {type: string}
        address: {type: string}
        site: {type: string}
        serving: {type: boolean}
        complete: {type: boolean}
        applied_index: {$ref: '#/components/schemas/Count'}
        publisher: {type: string, description: The member from which it receives the log.}
        read_count: {$ref: '#/components/schemas/Count'}
    Member:
      description: >-
        A replica that did not answer has only an id and an address. The counts are of its answered requests, for each
        of `latency_bounds_seconds` and then for longer latencies.
      type: object
      additionalProperties: false
      required: [replica_id, address]
      properties:
        replica_id: {type: integer}
        address: {type: string}
        status: {$ref: '#/components/schemas/Status'}
        counts_millis: {type: integer, description: 'When the counts were read, by a monotonic clock of that process.'}
        command_counts: {type: array, items: {$ref: '#/components/schemas/Count'}}
        read_counts: {type: array, items: {$ref: '#/components/schemas/Count'}}
        segment_map: {type: string, contentEncoding: base64, description: The percentage loaded of each partition.}
    HotTrain:
      type: object
      additionalProperties: false
      required: [train, date, share]
      properties:
        train: {$ref: '#/components/schemas/Label'}
        date: {$ref: '#/components/schemas/Date'}
        share: {type: number, description: Of the recent commands and reads.}
    Problem:
      type: object
      additionalProperties: false
      required: [type, title, status, detail, outcome]
      properties:
        type: {$ref: '#/components/schemas/ProblemType'}
        title: {type: string}
        status: {type: integer}
        detail: {type: string, description: For people. Programs use `type`.}
        instance: {type: string, description: The request's path.}
        outcome: {type: string, enum: [NOT_APPLIED, UNKNOWN], description: What this attempt did to the inventory. UNKNOWN also if an unavailable replica could not look up its key.}
        line_index: {type: integer, description: The line of the request that was rejected.}
        current_reference: {type: string, description: Of the booking that caused the rejection.}
        current_version: {$ref: '#/components/schemas/Version'}
        booking_count: {type: integer, description: The purchased bookings that a retirement would delete.}
    ProblemType:
      type: string
      oneOf:
        - const: urn:cinnabar:problem:invalid-request
          description: "400: the request is malformed or exceeds a limit"
        - const: urn:cinnabar:problem:idempotency-key-missing
          description: "400: the operation requires an Idempotency-Key header"
        - const: urn:cinnabar:problem:unauthenticated
          description: "401: a valid bearer token is required"
        - const: urn:cinnabar:problem:forbidden
          description: "403: the token's role does not permit the operation"
        - const: urn:cinnabar:problem:cross-origin-request
          description: "403: the Host or Origin header does not name this replica"
        - const: urn:cinnabar:problem:path-not-found
          description: "404: no operation has this path"
        - const: urn:cinnabar:problem:departure-not-found
          description: "404: the departure is not loaded, or is retired"
        - const: urn:cinnabar:problem:booking-not-found
          description: "404: the booking does not exist"
        - const: urn:cinnabar:problem:hold-not-found
          description: "404: the hold whose lines the booking should get does not exist"
        - const: urn:cinnabar:problem:method-not-allowed
          description: "405: the path has no operation with this method"
        - const: urn:cinnabar:problem:request-in-progress
          description: "409: a request with this Idempotency-Key is in progress"
        - const: urn:cinnabar:problem:definition-changed
          description: "409: the departure's definition has been replaced"
        - const: urn:cinnabar:problem:sales-closed
          description: "409: sales of the departure are closed, or the train has left the stop"
        - const: urn:cinnabar:problem:seat-unavailable
          description: "409: a named seat is sold, held or blocked"
        - const: urn:cinnabar:problem:sold-out
          description: "409: the class has too few free seats"
        - const: urn:cinnabar:problem:no-matching-seats
          description: "409: too few free seats have the required properties, or are in a compartment of the requested kind"
        - const: urn:cinnabar:problem:hold-limit-exceeded
          description: "409: the retailer would hold more seats of the departure than its token allows"
        - const: urn:cinnabar:problem:duplicate-booking
          description: "409: a departure already has a booking with this id"
        - const: urn:cinnabar:problem:stale-reference
          description: "409: the reference does not cover the booking"
        - const: urn:cinnabar:problem:version-mismatch
          description: "409: the booking's version is not the expected version"
        - const: urn:cinnabar:problem:already-purchased
          description: "409: the booking is purchased, not held"
        - const: urn:cinnabar:problem:not-purchased
          description: "409: the booking is held, not purchased"
        - const: urn:cinnabar:problem:storage-full
          description: "409: the departure cannot store more bookings or details"
        - const: urn:cinnabar:problem:key-collision
          description: "409: another departure has the same segment key"
        - const: urn:cinnabar:problem:booked-seat-affected
          description: "409: the new definition would drop or move a sold or held seat"
        - const: urn:cinnabar:problem:sales-open
          description: "409: sales must be closed before the departure is retired"
        - const: urn:cinnabar:problem:departure-changed
          description: "409: the departure has changed since it was listed"
        - const: urn:cinnabar:problem:precondition-failed
          description: "412: the departure has changed since it was read, or does not satisfy the precondition"
        - const: urn:cinnabar:problem:sales-open-mismatch
          description: "409: sales_open differs from the departure's; a definition does not open or close sales"
        - const: urn:cinnabar:problem:departure-cancelled
          description: "409: the departure is cancelled"
        - const: urn:cinnabar:problem:stop-cancelled
          description: "409: the train's call at the first or last stop of the range is cancelled"
        - const: urn:cinnabar:problem:concurrent-import
          description: "409: another import has changed departures since this one compared them"
        - const: urn:cinnabar:problem:bookings-not-confirmed
          description: "409: the train has not arrived, and the deletion of its purchased bookings is not confirmed"
        - const: urn:cinnabar:problem:booking-moved
          description: "409: the booking with this id has moved to other departures"
        - const: urn:cinnabar:problem:booking-ended
          description: "410: the booking with this id was cancelled, was released or has expired, or it left its departures too long ago to be traced"
        - const: urn:cinnabar:problem:cursor-expired
          description: "410: the events after the cursor are no longer retained"
        - const: urn:cinnabar:problem:cursor-of-other-history
          description: "410: the cursor is of another cluster, or of events that were undone"
        - const: urn:cinnabar:problem:hold-expired
          description: "410: the hold has expired"
        - const: urn:cinnabar:problem:body-too-large
          description: "413: the body exceeds the operation's limit"
        - const: urn:cinnabar:problem:unsupported-media-type
          description: "415: the Content-Type must be application/json"
        - const: urn:cinnabar:problem:idempotency-key-reused
          description: "422: the Idempotency-Key belongs to a different request"
        - const: urn:cinnabar:problem:key-expired
          description: "422: the timed key or id has expired, or expires over 48 hours from now"
        - const: urn:cinnabar:problem:stop-not-found
          description: "422: the departure has no such stop"
        - const: urn:cinnabar:problem:pickup-not-allowed
          description: "422: passengers cannot board at the first stop of the range"
        - const: urn:cinnabar:problem:drop-off-not-allowed
          description: "422: passengers cannot alight at the last stop of the range"
        - const: urn:cinnabar:problem:class-not-found
          description: "422: the departure has no such class"
        - const: urn:cinnabar:problem:seat-not-found
          description: "422: the departure has no such seat"
        - const: urn:cinnabar:problem:seat-not-booked
          description: "422: the line does not have a seat with these labels, or the request lists it twice"
        - const: urn:cinnabar:problem:line-not-found
          description: "422: the booking has no such line"
        - const: urn:cinnabar:problem:booking-too-large
          description: "422: the booking would have too many lines, departures or seats"
        - const: urn:cinnabar:problem:retire-time-passed
          description: "422: the definition's retire time has passed, or precedes the train's arrival"
        - const: urn:cinnabar:problem:quota-not-found
          description: "422: the departure has no such quota"
        - const: urn:cinnabar:problem:quota-not-applicable
          description: "422: the quota is for another class, or differs in whether its tickets have seats"
        - const: urn:cinnabar:problem:quota-exhausted
          description: "409: the quota has too few tickets left on a leg of the range"
        - const: urn:cinnabar:problem:quota-in-use
          description: "409: a quota with sold or held tickets cannot be removed, or change whether they have seats; set its limit to 0 instead"
        - const: urn:cinnabar:problem:too-many-quotas
          description: "422: the departure would have more than 64 quotas"
        - const: urn:cinnabar:problem:rate-limited
          description: "429: the token has exceeded its request rate"
        - const: urn:cinnabar:problem:header-too-large
          description: "431: the request line or the header exceeds its limit"
        - const: urn:cinnabar:problem:internal-error
          description: "500: the replica failed to process the request"
        - const: urn:cinnabar:problem:recovering
          description: "503: the replica is catching up"
        - const: urn:cinnabar:problem:no-leader
          description: "503: the replica knows no leader"
        - const: urn:cinnabar:problem:overloaded
          description: "503: the replica has no capacity for the request"
        - const: urn:cinnabar:problem:draining
          description: "503: the replica is shutting down"
        - const: urn:cinnabar:problem:disk-full
          description: "503: the replica's disk is almost full"
        - const: urn:cinnabar:problem:memory-full
          description: "503: the state is at its memory limit"
        - const: urn:cinnabar:problem:disk-stalled
          description: "503: a sync hangs on the replica's disk"
        - const: urn:cinnabar:problem:certificate-expired
          description: "503: a certificate of the replica has expired"
        - const: urn:cinnabar:problem:stalled
          description: "503: no log entry is being committed and applied"
        - const: urn:cinnabar:problem:clock-unsynchronized
          description: "503: the wall clocks of the replicas disagree"
        - const: urn:cinnabar:problem:read-only
          description: "421: this replica is a reader; send the request to a voter"
        - const: urn:cinnabar:problem:unresponsive
          description: "503: the replica's core thread does not respond"
        - const: urn:cinnabar:problem:deadline-exceeded
          description: "503: the command reached the log outside its deadline"
        - const: urn:cinnabar:problem:result-store-full
          description: "503: the departure cannot store another result until earlier ones expire"
        - const: urn:cinnabar:problem:outcome-unknown
          description: "503: the command may have been applied; repeat it with the same Idempotency-Key"
