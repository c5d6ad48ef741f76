/* What we change in Lua 5.1. `lua.h` includes this, after `luaconf.h`. */

#include "number_hash.h"

/* `mlua` keeps the compiled scripts and all arguments of a call on one stack, and its hook needs room above a script's
 * values. So a stack may have more than Lua's 8,000 places...
 */
#ifdef lapi_c
#undef LUAI_MAXCSTACK
#define LUAI_MAXCSTACK 9000
#endif

/* ...while `unpack` takes just as many as in Redis. */
#ifdef lbaselib_c
#define lua_checkstack(L, n) ((n) <= LUAI_MAXCSTACK - lua_gettop(L) && lua_checkstack(L, n))
#endif
