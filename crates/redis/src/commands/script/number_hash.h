/* Makes Lua's large tables hash numbers with `number_hash.rs`. Small ones keep the order that they have in Redis.
 *
 * Lua has no hook for that. But the only `memcpy` in `ltable.c` is the one by which `hashnum` turns its number into the
 * words that it then adds up. `t` is the table there, so a further use in a new version would hardly compile.
 */
#ifdef ltable_c

#include <stdint.h>

uint64_t harbor_lua_hash_number(double number);

#undef memcpy
#define memcpy(words, number, size) \
  __builtin_memcpy(words, t->lsizenode > 10 ? (void *)&(uint64_t){harbor_lua_hash_number(*(number))} : (void *)(number), size)

#endif
