-- Follows a library of functions, whose text has become the function `library`. Its last argument
-- is the name of the function to call. With none, it lists them all.
--
-- The library runs anew for each call, so no state passes between calls.

local api, name = _G.redis, table.remove(ARGV)
local callbacks, listing = {}, {}

local function refuse(text)
  error({ err = "ERR " .. text })
end

function redis.register_function(first, callback)
  local given = type(first) == "table" and first or { function_name = first, callback = callback }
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
library()
if not name then
  return listing
end
redis.register_function = nil
setmetatable(redis, { __index = api })
return callbacks[name](KEYS, ARGV)
