std = "lua51"
max_line_length = 100
files["src/commands/lua/library.lua"] = {
  globals = { "redis" },
  read_globals = { "library", "KEYS", "ARGV" },
}
files["tests"] = { read_globals = { "ARGV" } }
