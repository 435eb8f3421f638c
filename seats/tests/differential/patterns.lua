local text, pattern, replacement, init = ARGV[1], ARGV[2], ARGV[3], tonumber(ARGV[4])

local function outcome(ok, ...)
  return ok and { select("#", ...), ... } or "failed"
end

local function all_matches()
  local found = {}
  for first, second in text:gmatch(pattern) do
    found[#found + 1] = { first, second }
  end
  return found
end

-- In Lua, some functions overlook an unpaired parenthesis and others do not. Only find is the same.
local unescaped = pattern:gsub("%%b..", ""):gsub("%%.", ""):gsub("%[.-.%]", ""):gsub("%b()", "")
if unescaped:find("[()]") then
  return outcome(pcall(string.find, text, pattern, init))
end

return {
  outcome(pcall(string.find, text, pattern, init)),
  outcome(pcall(string.find, text, pattern, init, true)),
  outcome(pcall(string.match, text, pattern, init)),
  outcome(pcall(all_matches)),
  outcome(pcall(string.gsub, text, pattern, replacement)),
  outcome(pcall(string.gsub, text, pattern, string.upper, init)),
  outcome(pcall(string.gsub, text, pattern, { a = "A", b = false })),
}
