#!/usr/bin/env bash
# A booking flow with curl and jq, on a departure that it loads and retires itself. Start `cinnabar dev` first.
#
# Usage: booking.sh [URL]       default: http://127.0.0.1:7102
# With TLS, set CINNABAR_TOKEN to an admin token and CURL_CA_BUNDLE to the cluster's ca.pem.
set -euo pipefail
url=${1:-http://127.0.0.1:7102}
train=CURL$$
date=2040-03-01
departure=/v1/departures/$train/$date

# send_request METHOD PATH [BODY]: prints the response. curl repeats a 503 with the same key, so it applies once.
# The key expires in 10 minutes, after which the cluster keeps no record of it.
send_request() {
  curl --silent --show-error --fail-with-body --retry 5 --retry-connrefused --request "$1" "$url$2" \
    --header "Authorization: Bearer ${CINNABAR_TOKEN:-}" \
    --header 'Content-Type: application/json' \
    --header "Idempotency-Key: cinnabar-until-$(($(date +%s) + 600))-$(od -An -N16 -tx1 /dev/urandom | tr -d ' \n')" \
    ${3:+--data "$3"} | jq --slurp last
}

print_availability() {
  send_request GET "$departure/availability?from=Bern" | jq -r '"Free from Bern: \(.classes[0].free_seat_count)"'
}

send_request PUT "$departure" '{
  "stops": [{"code": "ZH", "name": "Zürich HB"}, {"code": "BN", "name": "Bern"}, {"code": "GE", "name": "Genève"}],
  "coaches": [{"label": "A", "travel_class": "second", "seat_labels": ["11", "12", "13", "14"]}]
}' | jq -r --arg train "$train" '"Departure \($train): \(.change)"'
print_availability

line=$(jq -n --arg train "$train" --arg date "$date" '{$train, $date, from: "Zürich HB", to: "Genève"}')
hold=$(send_request POST /v1/holds "$(jq '{lines: [. + {seat_count: 2}]}' <<<"$line")")
jq -r '"Held \(.added_lines[0].seats | map(.coach + "/" + .seat) | join(", ")) until \(.expiry_time)"' <<<"$hold"
booking=/v1/bookings/$(jq -r .reference <<<"$hold")

# A rejection is a problem document, and curl exits with status 22.
same_seat=$(jq '{lines: [. + {seats: [{coach: "A", seat: "11"}]}]}' <<<"$line")
{ send_request POST /v1/holds "$same_seat" 2>/dev/null || true; } | jq -r '"A second hold of A/11: \(.type)"'

purchase=$(send_request POST "$booking/purchase" \
  "$(jq '{expected_version: .version, details: ("Ada Lovelace, Charles Babbage" | @base64)}' <<<"$hold")")
send_request GET "$booking" | jq -r '"\(.status) by \(.details | @base64d)"'
print_availability

send_request POST "$booking/cancel" "$(jq '{expected_version: .version}' <<<"$purchase")" | jq -r .status
print_availability

send_request PUT "$departure/sales" '{"open": false}' >/dev/null
send_request DELETE "$departure" | jq -r --arg train "$train" '"Departure \($train): \(.change)"'
