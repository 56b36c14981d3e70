#!/usr/bin/env bash
# Measures the HTTP throughput of a running cluster with one wrk for each replica. Needs curl, jq and wrk.
#
# Usage: run.sh [SECONDS] [URL...]       default: 10 seconds on the five replicas of `cinnabar dev`
# With TLS, set CINNABAR_TOKEN to an admin token and CURL_CA_BUNDLE to the cluster's ca.pem.
set -euo pipefail
seconds=${1:-10}
urls=("${@:2}")
((${#urls[@]} > 0)) || urls=(http://127.0.0.1:{7102,7105,7108,7111,7114})
ulimit -n "$(ulimit -Hn)"
train_count=2000
authorization="Authorization: Bearer ${CINNABAR_TOKEN:-}"

for ((first_train = 1; first_train <= train_count; first_train += 100)); do
  jq -nc --argjson first "$first_train" '{departures: [range($first; $first + 100) | {
      train: "W\(.)", date: "2040-03-01", stops: [range(1; 13) | {code: "S\(.)"}],
      coaches: [range(1; 11) | {"label": "\(.)", travel_class: (if . <= 2 then "first" else "second" end),
                                seat_labels: [range(1; 81) | tostring]}]}]}' |
    curl --silent --show-error --fail --retry 10 --retry-connrefused "${urls[0]}/v1/departures" \
      --header "$authorization" --header 'Content-Type: application/json' --data-binary @- >/dev/null
done

{
  for url in "${urls[@]}"; do
    wrk --threads "${WRK_THREADS:-4}" --connections "${WRK_CONNECTIONS:-1024}" --duration "${seconds}s" --timeout 10s \
      --header "$authorization" --script "$(dirname "$0")/requests.lua" "$url" -- "$train_count" "$(date +%s%N)" &
  done
  wait
} | awk -v expected_count="${#urls[@]}" '
  $1 == "RESULT" {
    count++; rate += $2; reads += $5; holds += $6; sold_out += $7; errors += $8
    if ($3 > p50) p50 = $3
    if ($4 > p99) p99 = $4
  }
  END {
    printf "%.0f requests/s; worst replica p50 %.1f ms, p99 %.1f ms; %d reads, %d holds, %d sold out, %d errors\n",
      rate, p50 / 1000, p99 / 1000, reads, holds, sold_out, errors
    exit count != expected_count || errors > 0
  }'
