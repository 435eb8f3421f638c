-- Builds the environment that scripts run in, from Lua's libraries and the functions in `native`.
--
-- Nothing that a script can reach may be changed, so no state passes between scripts. No function
-- may loop for long in C, where nothing looks at the time: see patches.h, and those redone here.

local native = ...
local find, describe = native.find, native.describe
local error, pcall, select, type, unpack = error, pcall, select, type, unpack
local rawget, rawset = rawget, rawset
local concat, insert, remove, sort = table.concat, table.insert, table.remove, table.sort
local sub = string.sub

local function refuse_change()
  error("Attempt to modify a readonly table", 2)
end

-- A userdata, because rawset and table.insert would go through a table's guard.
local function read_only(members)
  local proxy = newproxy(true)
  local meta = getmetatable(proxy)
  meta.__index, meta.__newindex, meta.__metatable = members, refuse_change, false
  return proxy
end

local function pick(library, names)
  local picked = {}
  for name in string.gmatch(names, "%S+") do
    picked[name] = assert(library[name], name)
  end
  return picked
end

local globals = pick(_G, [[_VERSION assert error getmetatable ipairs next pairs rawequal rawget
  rawset select setmetatable tonumber tostring type]])

local function with_error_text(ok, ...)
  if ok then
    return true, ...
  end
  return false, describe((...))
end

function globals.pcall(...)
  return with_error_text(pcall(...))
end

local function with_handler(handler, ok, ...)
  if ok then
    return true, ...
  end
  local raised = ...
  return false, (select(2, pcall(handler, type(raised) == "table" and raised or describe(raised))))
end

-- Lua's own would run the handler inside the time limit's hook, where hooks are off.
function globals.xpcall(body, handler)
  return with_handler(handler, pcall(body))
end

function globals.unpack(list, first, last)
  first, last = (first or 1) + 0, (last or #list) + 0
  -- Lua's own check overflows.
  if not (first > -2 ^ 30 and last < 2 ^ 30 and first < 2 ^ 30 and last > -2 ^ 30) then
    error("too many results to unpack", 2)
  end
  return unpack(list, first, last)
end

local strings = pick(string, "byte char format len lower rep reverse sub upper")
strings.find = find

-- Turns the results of find into the captures, or the whole match if there are none.
local function captures(text, first, last, ...)
  if not first then
    return nil
  elseif ... then
    return ...
  end
  return sub(text, first, last)
end

function strings.match(text, pattern, init)
  return captures(text, find(text, pattern, init))
end

function strings.gmatch(text, pattern)
  text = text .. ""
  if sub(pattern, 1, 1) == "^" then
    pattern = "%" .. pattern
  end
  local at = 1
  local function advance(first, last, ...)
    if first then
      at = (last < first and first or last) + 1
      return captures(text, first, last, ...)
    end
  end
  return function()
    if at <= #text + 1 then
      return advance(find(text, pattern, at))
    end
  end
end

local function expand(template, whole, ...)
  local parts, at = {}, 1
  while true do
    local percent = find(template, "%", at, true)
    if not percent then
      return concat(parts) .. sub(template, at)
    end
    local code = sub(template, percent + 1, percent + 1)
    local index = tonumber(code)
    if index and index > select("#", ...) then
      error("invalid capture index", 0)
    end
    parts[#parts + 1] = sub(template, at, percent - 1)
    parts[#parts + 1] = index and (select(index + 1, whole, ...)) or code
    at = percent + 2
  end
end

-- Returns the bounds of a match and the text that replaces it.
local function replace(replacement, text, first, last, ...)
  if not first then
    return nil
  end
  local whole = sub(text, first, last)
  local value
  if type(replacement) == "function" then
    value = replacement(captures(text, first, last, ...))
  elseif type(replacement) == "table" then
    value = replacement[captures(text, first, last, ...)]
  else
    value = expand(replacement, whole, captures(text, first, last, ...))
  end
  return first, last, value or whole
end

function strings.gsub(text, pattern, replacement, limit)
  text = text .. ""
  limit = math.floor(tonumber(limit) or math.huge)
  if sub(pattern, 1, 1) == "^" then
    limit = math.min(limit, 1)
  end
  local parts, count, copied, at = {}, 0, 0, 1
  while count < limit and at <= #text + 1 do
    local first, last, value = replace(replacement, text, find(text, pattern, at))
    if not first then
      break
    end
    count = count + 1
    parts[2 * count - 1], parts[2 * count] = sub(text, copied + 1, first - 1), value
    copied, at = last, (last < first and first or last) + 1
  end
  return concat(parts) .. sub(text, copied + 1), count
end

local string_meta = getmetatable("")
string_meta.__index, string_meta.__metatable = strings, false

local tables = pick(table, "concat getn maxn")

function tables.insert(list, ...)
  if select("#", ...) ~= 2 then
    return insert(list, ...)
  end
  local position, value = ...
  position = math.floor(position)
  for index = #list, position, -1 do
    rawset(list, index + 1, rawget(list, index))
  end
  rawset(list, position, value)
end

function tables.remove(list, position)
  local length = #list
  position = math.floor(position or length)
  if position >= 1 and position <= length then
    local value = rawget(list, position)
    for index = position, length - 1 do
      rawset(list, index, rawget(list, index + 1))
    end
    remove(list)
    return value
  end
end

function tables.sort(list, before)
  sort(list, function(left, right)
    if before then
      return (before(left, right))
    end
    return left < right
  end)
end

local maths = pick(math, [[abs acos asin atan atan2 ceil cos cosh deg exp floor fmod frexp huge
  ldexp log log10 max min modf pi pow rad sin sinh sqrt tan tanh]])
maths.randomseed = native.randomseed

function maths.random(...)
  local count, low, high = select("#", ...), ...
  if count > 2 then
    error("wrong number of arguments", 2)
  elseif count == 0 then
    return native.random()
  elseif count == 1 then
    low, high = 1, low
  end
  low, high = native.c_int(low), native.c_int(high)
  if low > high then
    error("bad argument to 'random' (interval is empty)", 2)
  end
  return math.floor(native.random() * native.c_int(high - low + 1)) + low
end

-- Arguments go to Rust in a table, since it can hold only some thousands of Lua's values at once.
local messages = pick(native, "unpack_limit")

function messages.pack(...)
  return native.pack_messages({ n = select("#", ...), ... })
end

function messages.unpack(text)
  return select(2, native.unpack_limit(text, 2 ^ 31))
end

function messages.unpack_one(text, offset)
  return native.unpack_limit(text, 1, offset)
end

local structs = pick(native, "size unpack")

function structs.pack(format, ...)
  return native.pack_struct(format, { ... })
end

local server = pick(native, "call pcall")
server.LOG_DEBUG, server.LOG_VERBOSE, server.LOG_NOTICE, server.LOG_WARNING = 0, 1, 2, 3
server.REDIS_VERSION, server.REDIS_VERSION_NUM = "7.2.4", 0x070204
server.REPL_NONE, server.REPL_AOF, server.REPL_ALL = 0, 1, 3
server.REPL_REPLICA, server.REPL_SLAVE = 2, 2

function server.sha1hex(...)
  if select("#", ...) ~= 1 then
    error("wrong number of arguments", 0)
  end
  local kind = type(...)
  return native.sha1hex((kind == "string" or kind == "number") and ... or "")
end

function server.error_reply(text, extra)
  if type(text) ~= "string" or extra ~= nil then
    return { err = "ERR wrong number or type of arguments" }
  elseif sub(text, 1, 1) == "-" then
    text = sub(text, 2)
  end
  return { err = find(text, " ", 1, true) and text or "ERR " .. text }
end

function server.status_reply(text, extra)
  return type(text) == "string" and extra == nil and { ok = text } or server.error_reply()
end

-- Scripts written for older servers ask for what is always the case here.
function server.replicate_commands()
  return true
end

function server.set_repl(where)
  if where ~= server.REPL_ALL then
    error("Every write is replicated, so only REPL_ALL is supported", 0)
  end
end

-- It writes nothing: a script must not be able to flood the node's log.
function server.log(...)
  local level = tonumber((... or false))
  if select("#", ...) < 2 then
    error("server.log() requires two arguments or more.", 0)
  elseif not level then
    error("First argument must be a number (log level).", 0)
  elseif level <= server.LOG_DEBUG - 1 or level >= server.LOG_WARNING + 1 then
    error("Invalid log level.", 0)
  end
end

globals.string = read_only(strings)
globals.table = read_only(tables)
globals.math = read_only(maths)
globals.cjson = read_only(pick(native, "encode decode null"))
globals.cmsgpack = read_only(messages)
globals.struct = read_only(structs)
globals.bit =
    read_only(pick(native, "arshift band bnot bor bswap bxor lshift rol ror rshift tobit tohex"))
globals.redis = read_only(server)
globals.server = globals.redis
globals._G = read_only(globals)

setmetatable(globals, {
  __index = function(_, name)
    error("Script attempted to access nonexistent global variable '" .. tostring(name) .. "'", 2)
  end,
})
return setmetatable({}, { __index = globals, __newindex = refuse_change }), globals
