-- One script a line. Each is run on Redis and on Harbor, with the arguments "7" and "a b".
return x
x = 1
error('boom')
error('boom', 0)
error({err = 'MINE bad'})
error()
local a = 1 NEWLINE local b = a .. {}
return (
return redis.call()
return redis.call('get')
return redis.call('get', {})
return redis.pcall('get', {})
return redis.call('nonsense')
return redis.call('multi')
return redis.call('eval', 'return 1', 0)
return redis.call('ping')
return {pcall(error, {1, 2})}
return {pcall(error, {err = 'MINE bad'})}
return {xpcall(function() error('inner', 0) end, function(problem) return problem .. '!' end)}
return {redis.error_reply('plain'), redis.error_reply('-CODE text'), redis.status_reply('fine'), redis.status_reply()}
return {err = 'two\r\nlines'}
return {1.9, -1.9, 1e30, true, false, 'x', {}, {{2}}, nil, 3}
redis.setresp(3) return {true, false, redis.call('get', 'missing')}
redis.setresp(4)
return {{double = 1.5}, {map = {a = 1}}, {set = {b = true}}}
return {redis.call('echo', 0.1), redis.call('echo', 1e15), redis.call('echo', 1e17), redis.call('echo', -3), redis.call('echo', 2^-20)}
return {redis.sha1hex(''), redis.sha1hex(ARGV[2]), ARGV[1] + 1, #KEYS}
return redis.sha1hex()
return {redis.sha1hex(nil), redis.sha1hex({}), redis.sha1hex(true), redis.sha1hex(1.5)}
return redis.sha1hex('a', 'b')
#!lua flags=no-writes NEWLINE return redis.call('set', 'a', 1)
return string.find('a', '[')
return string.find('a', '(a')
local text = string.gsub('a', 'a', '%2')
return {string.format('%5.2f %s %q', 1 / 3, 2, ARGV[2]), ('ab'):rep(3), (''):rep(5), string.match(12.5, '%.%d'), math.floor(-0.5)}
local t = {3, 1, 2} table.sort(t) table.insert(t, 1, 0) table.insert(t, 9) return {table.remove(t), table.remove(t, 2), t, {unpack(t, 2)}}
local t = {'b', 'c', 'a'} table.sort(t, function(a, b) return a > b end) return {table.concat(t, ','), select('#', table.remove({}))}
return cjson.encode({1, 2.5, {a = '/\n\127\0"\\\255'}, {}, 1e20, 0.1, 1 / 3, 123456789012345678, cjson.null, true})
return {cjson.encode({[1] = 1, [3] = 2}), cjson.encode({[0] = 1}), cjson.encode('a'), cjson.encode(nil)}
return cjson.encode({[1] = 1, [100] = 2})
return cjson.encode(function() end)
return cjson.encode(1 / 0)
return cjson.encode(cjson.decode('{"ship": "Aurora", "berth": 7, "cranes": [1, 2.5, null], "s": "\\u00e9\\n", "ok": false, "e": []}'))
return {cjson.decode('null') == cjson.null, cjson.decode(' 12 '), (pcall(cjson.decode, '{x')), (pcall(cjson.decode, '1 2'))}
return {redis.REDIS_VERSION, redis.REDIS_VERSION_NUM}
#!js NEWLINE return 1
#!lua nonsense=1 NEWLINE return 1
#!lua flags=allow-oom,nonsense NEWLINE return 1
#!lua flags=allow-stale,no-cluster NEWLINE return 1
#!lua flags= NEWLINE return 1
return {bit.tohex(255), bit.tohex(-1, -2), bit.tohex(1, 0), bit.band(5), bit.bor(1, 2, 4, ARGV[1] + 1)}
local bits = bit.band(1, {})
local bits = bit.lshift(1)
local bits = bit.bnot(ARGV[2])
return cmsgpack.pack(0, 127, 128, 65536, 2^32, 2^63, -2^63, -32, -33, -129, -2^31 - 1, 0.5, 0.1, 1 / 0, -0, true, nil, error)
return {cmsgpack.pack(('a'):rep(31), ('b'):rep(32), ('c'):rep(256), ''), redis.sha1hex(cmsgpack.pack(('d'):rep(65536)))}
return cmsgpack.pack({}, {1, {2}}, {a = 1, b = {}}, {[2] = 1}, {1, 2, [0] = 3}, {[1.5] = 1}, cjson.null)
local t = {} for i = 1, 70000 do t[i] = i end return {redis.sha1hex(cmsgpack.pack(t)), #cmsgpack.unpack(cmsgpack.pack(t))}
local t = {} t.t = t return cmsgpack.pack(t)
local bytes = cmsgpack.pack()
local value = cmsgpack.unpack({})
local value = cmsgpack.unpack('\205\1')
local value = cmsgpack.unpack('\193')
local value = cmsgpack.unpack_one('\1', 2)
local value = cmsgpack.unpack_limit('\1', -1)
local value = cmsgpack.unpack_limit('\1')
return {xpcall(function() return redis.call('get', 'a', 'b') end, function(problem) return type(problem.err) end)}
return {xpcall(function() error({err = 'x', code = 5}) end, function(problem) return problem.code end)}
return {xpcall(function() return string.find() end, type)}
return {redis.REPL_NONE, redis.REPL_AOF, redis.REPL_SLAVE, redis.REPL_REPLICA, redis.REPL_ALL}
