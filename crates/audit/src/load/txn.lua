-- One transaction of the audit. Its keys are all in ARGV[1], whether or not they are declared too.
local txn = cjson.decode(ARGV[1])
local function micros()
  local time = redis.call('TIME')
  return time[1] * 1e6 + time[2]
end
-- The clock may jump, either way.
local function compute(ms)
  local began = micros()
  while math.abs(micros() - began) < ms * 1e3 do end
end
local lists = {}
for i = 1, txn.chase and txn.hops or #txn.reads do
  local place = i
  if txn.chase and i > 1 then
    place = (i - 1 + tonumber(lists[i - 1]:match('(%d+),$') or 0)) % #txn.reads + 1
  end
  lists[i] = redis.call('GET', txn.reads[place]) or ''
  if txn.slow and i == 1 then
    compute(150 + tonumber(txn.element:sub(1, -2)) % 110)
  elseif txn.dawdle_ms > 0 and i == 1 then
    compute(txn.dawdle_ms)
  end
end
-- The last of the declared keys are a wide transaction's.
if txn.wide > 0 then
  local last, padding = lists[1]:match('%d+,$'), string.rep('.', txn.padding)
  local old, new = last and last .. padding or false, txn.element .. padding
  for i = #KEYS - txn.wide + 1, #KEYS do
    if redis.call('SET', KEYS[i], new, 'GET') ~= old then
      error('a wide transaction is torn at ' .. KEYS[i])
    end
  end
end
for _, key in ipairs(txn.appends) do
  redis.call('APPEND', key, txn.element)
end
-- An empty account is deleted, so a deleted key that comes back shows in the sum.
for _, change in ipairs(txn.changes) do
  if redis.call('INCRBY', change[1], change[2]) == 0 then
    redis.call('DEL', change[1])
  end
end
if txn.channel ~= '' then
  redis.call('PUBLISH', txn.channel, txn.element:sub(1, -2))
end
if txn.fail then
  error('<<' .. table.concat(lists, '|') .. '>>')
end
return lists
