-- Follows a library of functions, whose text has become the function `library`. Its last argument
-- is the name of the function to call. With none, or an empty one, it lists them all.
--
-- The library runs anew for each call, so no state passes between calls.

local api, name = _G.redis, table.remove(ARGV)
local is_strict = not name
name = name ~= "" and name
local callbacks, listing = {}, {}

local function refuse(text)
  error({ err = "ERR " .. text })
end

local FIELDS =
  { function_name = "string", callback = "function", description = "string", flags = "table" }

-- What is not understood may be meant to forbid writes. It is refused only with no argument, so
-- that the libraries of earlier releases still run, and can be restored.
local function by_field(first, ...)
  local is_named = type(first) == "table"
  if is_strict and select("#", ...) ~= (is_named and 0 or 1) then
    refuse("wrong number of arguments to server.register_function")
  elseif not is_named then
    return { function_name = first, callback = ... }
  end
  local given = {}
  for field, value in pairs(first) do
    field = tostring(field):lower()
    if is_strict and (FIELDS[field] ~= type(value) or given[field]) then
      refuse("unknown argument given to server.register_function, or one of the wrong type")
    end
    -- Earlier releases ignored a field in another case, whatever it held.
    if FIELDS[field] == type(value) then
      given[field] = rawget(first, field) or value
    end
  end
  for index in pairs(is_strict and given.flags or {}) do
    if type(index) ~= "number" or index > #given.flags then
      refuse("unknown flag given")
    end
  end
  return given
end

function redis.register_function(...)
  local given = by_field(...)
  local own = given.function_name
  if type(own) ~= "string" or type(given.callback) ~= "function" then
    refuse("register_function needs a name and a function")
  elseif callbacks[own] then
    refuse("Function already exists in the library")
  end
  callbacks[own] = given.callback
  if not name then
    listing[#listing + 1] = { own, given.description or false, given.flags or {} }
  end
end

-- As on Valkey, it can call no command while it loads.
redis.log, redis.LOG_DEBUG, redis.LOG_VERBOSE = api.log, api.LOG_DEBUG, api.LOG_VERBOSE
redis.LOG_NOTICE, redis.LOG_WARNING = api.LOG_NOTICE, api.LOG_WARNING
redis.REDIS_VERSION, redis.REDIS_VERSION_NUM = api.REDIS_VERSION, api.REDIS_VERSION_NUM
library()
if not name then
  return listing
end
redis.register_function = nil
setmetatable(redis, { __index = api })
return callbacks[name](KEYS, ARGV)
