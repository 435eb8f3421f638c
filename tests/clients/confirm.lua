-- Records the order KEYS[1] for the token ARGV[1], and makes the seats after it permanent.
for i = 2, #KEYS do
  redis.call("PERSIST", KEYS[i])
end
return redis.call("HSET", KEYS[1], "buyer", ARGV[1])
