-- Makes Lua's library safe, and returns the function that launches scripts.
--
-- The time limit is checked between instructions, so no function written in C may run for long. Those
-- that could are replaced here, or refuse the arguments that would make them.
local natives, bit, cjson, cmsgpack = ...
local find, caught, fail, note_line, setresp, sha1hex, draw, seed = unpack(natives)
local error, pcall, select, tonumber, type = error, pcall, select, tonumber, type
local rep, sub = string.rep, string.sub
local concat, insert, remove, sort = table.concat, table.insert, table.remove, table.sort
local real_xpcall = xpcall

-- Limits cannot be caught: `caught` raises them again. A handler of the real `xpcall` would run with the
-- time limit switched off, so ours runs after the stack has unwound.
local function settle(ok, ...)
  if ok then return true, ... end
  return false, (caught((...)))
end
function _G.pcall(...) return settle(pcall(...)) end

-- As in Lua, a handler's own error goes to the handler too, until C's stack would overflow.
local function handle(handler, ok, ...)
  if ok then return true, ... end
  local result = ...
  for _ = 1, 200 do
    ok, result = pcall(handler, (select(2, caught(result))))
    if ok then return false, result end
  end
  caught(result)
  return false, 'error in error handling'
end
function xpcall(body, ...)
  if select('#', ...) == 0 then fail("bad argument #2 to 'xpcall' (value expected)") end
  return handle((...), pcall(body))
end

-- All four pattern functions rest on one `find`, which watches the clock.
local function captures(text, first, last, ...)
  if not first then return nil end
  if ... == nil then return sub(text, first, last) end
  return ...
end
string.find = find
function string.match(text, pattern, from) return captures(text, find(text, pattern, from)) end

function string.gmatch(text, pattern)
  text = text .. ''
  if sub(pattern, 1, 1) == '^' then pattern = '%' .. pattern end
  local from = 1
  local function advance(first, last, ...)
    from = not first and #text + 2 or last < first and first + 1 or last + 1
    if first then return captures(text, first, last, ...) end
  end
  return function() if from <= #text + 1 then return advance(find(text, pattern, from)) end end
end

local function expand(template, whole, ...)
  local pieces, from = {}, 1
  while true do
    local at = find(template, '%', from, true)
    if not at then return concat(pieces) .. sub(template, from) end
    local piece = sub(template, at + 1, at + 1)
    local index = tonumber(piece)
    if index and index > select('#', ...) then fail('invalid capture index') end
    pieces[#pieces + 1] = sub(template, from, at - 1) .. (index and select(index + 1, whole, ...) or piece)
    from = at + 2
  end
end

function string.gsub(text, pattern, with, most)
  text, most = text .. '', tonumber(most) or 1 / 0
  if sub(pattern, 1, 1) == '^' and most > 1 then most = 1 end
  local kind, pieces, from, count = type(with), {}, 1, 0
  local function replace(first, last, ...)
    if not first then return false end
    local whole, new = sub(text, first, last)
    if kind == 'function' then new = with(captures(text, first, last, ...))
    elseif kind == 'table' then new = with[captures(text, first, last, ...)]
    else new = expand(with, whole, captures(text, first, last, ...)) end
    -- After an empty match, step over one character.
    local next = last < first and first + 1 or last + 1
    pieces[#pieces + 1] = sub(text, from, first - 1) .. (new or whole) .. sub(text, last + 1, next - 1)
    from = next
    return true
  end
  while count + 1 <= most and from <= #text + 1 and replace(find(text, pattern, from)) do count = count + 1 end
  return concat(pieces) .. sub(text, from), count
end

function string.rep(text, count) return text == '' and '' or rep(text, count) end

-- No honest array that fits in memory is longer, but a sparse table can claim to be.
local LONGEST = 2 ^ 22
local function bounded(index)
  index = tonumber(index) or 0
  if not (index > -LONGEST and index < LONGEST) then fail('position out of bounds') end
end
function table.insert(list, ...)
  if select('#', ...) > 1 then bounded(#list) bounded((...)) end
  insert(list, ...)
end
function table.remove(list, at) bounded(#list) return remove(list, at) end
local function ascending(a, b) return a < b end
function table.sort(list, before)
  sort(list, before and function(a, b) return before(a, b) end or ascending)
end

-- C's generator is the whole process's, so a seed would reach other scripts, and outlast a dry run.
math.randomseed = seed
function math.random(low, high)
  if low == nil then return draw() end
  if high == nil then low, high = 1, low end
  low, high = math.modf(low), (math.modf(high))
  if low > high then fail("bad argument to 'random' (interval is empty)") end
  return low + math.floor(draw() * (high - low + 1))
end

local redis = { setresp = setresp, sha1hex = sha1hex }
function redis.status_reply(text)
  return type(text) == 'string' and { ok = text } or { err = 'ERR wrong number or type of arguments' }
end
function redis.error_reply(text)
  if type(text) ~= 'string' then return redis.status_reply() end
  text = sub(text, 1, (find(text, '\0', 1, true) or 0) - 1)
  if sub(text, 1, 1) == '-' then text = sub(text, 2) end
  return { err = find(text, ' ', 1, true) and text or 'ERR ' .. text }
end
function redis.log() end
function redis.set_repl() end
function redis.replicate_commands() return true end
redis.REDIS_VERSION, redis.REDIS_VERSION_NUM = '7.0.15', 0x07000f
redis.REPL_NONE, redis.REPL_AOF, redis.REPL_SLAVE, redis.REPL_REPLICA, redis.REPL_ALL = 0, 1, 2, 2, 3
redis.LOG_DEBUG, redis.LOG_VERBOSE, redis.LOG_NOTICE, redis.LOG_WARNING = 0, 1, 2, 3

local function each(iterate, list, visit)
  for key, value in iterate, list do
    local result = visit(key, value)
    if result ~= nil then return result end
  end
end
function table.foreach(list, visit) return each(next, list, visit) end
function table.foreachi(list, visit)
  local length = #list
  return each(function(_, at) at = (at or 0) + 1 if at <= length then return at, rawget(list, at) end end, list, visit)
end
string.gfind, string.dump, table.setn = string.gmatch

-- Scripts share the collector, and to steer it is how some attacks begin. So they get its answers, and it runs by itself.
local collect = collectgarbage
local answers = { collect = 0, step = true, stop = 0, restart = 0, setpause = 200, setstepmul = 200 }
local function collectgarbage(option)
  if option == 'count' then return collect('count') end
  return answers[option or 'collect'] or fail("bad argument #1 to 'collectgarbage' (invalid option)")
end

-- Scripts share this state, so none may get hold of a table that outlives it. Each gets empty tables of its
-- own, which show the shared ones through metatables that it cannot reach.
local function showing(shared) return { __index = shared, __metatable = false } end
getmetatable('').__metatable = false
local functions = setmetatable({
  _VERSION = _VERSION, assert = assert, error = error, getmetatable = getmetatable, ipairs = ipairs, next = next,
  pairs = pairs, pcall = _G.pcall, rawequal = rawequal, rawget = rawget, rawset = rawset, select = select,
  setmetatable = setmetatable, tonumber = tonumber, tostring = tostring, type = type, unpack = unpack,
  xpcall = xpcall, collectgarbage = collectgarbage, gcinfo = gcinfo,
}, {
  __index = function(_, name)
    error("Script attempted to access nonexistent global variable '" .. tostring(name) .. "'", 2)
  end,
})
local show = {
  globals = showing(functions), redis = showing(redis), bit = showing(bit), cjson = showing(cjson),
  cmsgpack = showing(cmsgpack), math = showing(math), string = showing(string), table = showing(table),
}
function show.globals.__newindex() error('Attempt to modify a readonly table', 2) end

return function(script, keys, arguments, call, try)
  local globals = {
    KEYS = keys, ARGV = arguments, redis = setmetatable({ call = call, pcall = try }, show.redis),
    bit = setmetatable({}, show.bit), cjson = setmetatable({}, show.cjson),
    cmsgpack = setmetatable({}, show.cmsgpack), math = setmetatable({}, show.math),
    string = setmetatable({}, show.string), table = setmetatable({}, show.table),
  }
  globals._G = globals
  return real_xpcall(setfenv(script, setmetatable(globals, show.globals)), note_line)
end
