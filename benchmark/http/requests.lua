-- A wrk script: nine availability reads to one hold, with a few trains far busier than the rest.
-- It checks every response. Arguments: the number of trains, and a prefix that makes this run's keys unique.

local threads = {}

function setup(thread)
  table.insert(threads, thread)
  thread:set("thread_index", #threads)
end

local reads, holds = {}, {}
local train_count, key_prefix
local request_count = 0
read_count, hold_count, sold_out_count, error_count = 0, 0, 0, 0

function init(arguments)
  train_count = tonumber(arguments[1])
  key_prefix = arguments[2] .. "-" .. thread_index .. "-"
  math.randomseed(wrk.port * 100 + thread_index)
  for train = 1, train_count do
    local from, to = "S" .. math.random(1, 6), "S" .. math.random(7, 12)
    reads[train] = wrk.format("GET", ("/v1/departures/W%d/2040-03-01/availability?from=%s&to=%s"):format(train, from, to))
    -- The short hold keeps the busiest trains from staying sold out.
    holds[train] = ('{"lines":[{"train":"W%d","date":"2040-03-01","from":"%s","to":"%s","seat_count":2}],"hold_millis":200}')
      :format(train, from, to)
  end
  wrk.headers["Content-Type"] = "application/json"
end

function request()
  -- With 2,000 trains, the busiest gets 2.2% of the requests and the busiest tenth 32%.
  local train = math.floor(train_count * math.random() ^ 2) + 1
  request_count = request_count + 1
  if request_count % 10 ~= 0 then
    return reads[train]
  end
  wrk.headers["Idempotency-Key"] = key_prefix .. request_count
  return wrk.format("POST", "/v1/holds", nil, holds[train])
end

function response(status, _, body)
  if status == 200 and body:find('"free_seat_count"', 1, true) then
    read_count = read_count + 1
  elseif status == 201 and body:find('"HELD"', 1, true) then
    hold_count = hold_count + 1
  elseif status == 409 and body:find("sold-out", 1, true) then
    sold_out_count = sold_out_count + 1
  else
    error_count = error_count + 1
  end
end

function done(summary, latency)
  local function sum_counter(name)
    local total = 0
    for _, thread in ipairs(threads) do
      total = total + thread:get(name)
    end
    return total
  end
  local errors = summary.errors
  print(("RESULT %f %d %d %d %d %d %d"):format(
    summary.requests / summary.duration * 1e6, latency:percentile(50), latency:percentile(99),
    sum_counter("read_count"), sum_counter("hold_count"), sum_counter("sold_out_count"),
    sum_counter("error_count") + errors.connect + errors.read + errors.write + errors.timeout))
end
