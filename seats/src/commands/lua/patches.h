/* Changes to Lua 5.1.5, for the places where a script could get past its limits.
 *
 * lua.h includes this as LUA_USER_H. Each of Lua's files defines its own name first, so a macro
 * here reaches only that file. The functions are in patches.rs. */

/* Just before each state are two addresses: of the flag that asks it to look at the time, and of
 * what the interpreter's Rust functions share. */
#define is_check_due(L) (((const _Bool **)(L))[-1])
#define shared_of(L) (((const void **)(L))[-2])
static const _Bool never_due __attribute__((unused));
#undef LUAI_EXTRASPACE
#undef luai_userstateopen
#undef luai_userstatethread
#define LUAI_EXTRASPACE 16
#define luai_userstateopen(L) (is_check_due(L) = &never_due, shared_of(L) = NULL)
#define luai_userstatethread(L, L1) (is_check_due(L1) = is_check_due(L), shared_of(L1) = shared_of(L))

#ifdef lbaselib_c
/* pcall pushes its status above any number of results, without making room for it. */
#define lua_pushboolean(L, value) (luaL_checkstack(L, 1, "too many results"), lua_pushboolean(L, value))
#endif

#ifdef lmem_c
/* The file's only throw is for a failed allocation. */
#define luaD_throw braidstream_out_of_memory
#endif

#if defined(lstrlib_c) || defined(ltablib_c)
/* string.rep, string.format, table.concat and the like look at the time as their result grows. */
#define luaL_addlstring braidstream_add_bytes
#define luaL_addvalue braidstream_add_value
#define luaL_prepbuffer braidstream_flush
#endif

#ifdef ltable_c
/* The file's only memcpy is in hashnum, and copies the number `n` for hashing in the table `t`.
 * Small tables keep Lua's order of keys. */
unsigned long long braidstream_scramble(double number);
#define memcpy(bits, n, size) \
  memcpy(bits, t->lsizenode > 10 ? &(unsigned long long){braidstream_scramble(*n)} : (void *)n, size)
#endif

#ifdef lvm_c
/* A switch picks each instruction, and all of the file's have the state `L`. So the script's own
 * thread sets the hook, whose fields are not atomic. */
void braidstream_set_hook(lua_State *L) __attribute__((cold));
#define switch(value) \
  switch (__atomic_load_n(is_check_due(L), __ATOMIC_RELAXED) ? braidstream_set_hook(L) : (void)0, value)

/* The file's only strcoll is in l_strcmp, whose loop would call it once for each zero byte of the
 * strings `l` and `r`. Their lengths are `ll` and `lr`. */
size_t braidstream_common_prefix(const char *left, const char *right, size_t length);
#define strcoll(l, r) \
  ({ \
    size_t same = braidstream_common_prefix(l, r, ll < lr ? ll : lr); \
    l += same, r += same, ll -= same, lr -= same; \
    (unsigned char)*l - (unsigned char)*r; \
  })
#endif
