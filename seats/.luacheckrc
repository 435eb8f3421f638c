std = "lua51"
max_line_length = 100
files["tests"] = { read_globals = { "ARGV" } }
