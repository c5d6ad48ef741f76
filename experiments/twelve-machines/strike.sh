#!/bin/bash
# strike.sh SIGNAL COUNT: signals so many of this host's nodes that run at a raised priority, which are those with a role or
# a store to keep. CONT goes to all its nodes.
for file in "$DATA_DIR/host-$HOST_INDEX"/run/node-*.pid; do
    read -r pid <"$file" || continue
    read -ra stat 2>/dev/null <"/proc/$pid/stat" || continue
    [[ ${stat[1]} == "(harbor"* ]] || continue
    if [ "$1" = CONT ]; then
        kill -CONT "$pid"
    elif [ "${stat[18]}" -lt 0 ] && [ $((struck += 1)) -le "$2" ]; then
        kill "-$1" "$pid" && echo "$(date +%s.%2N) $1 ${file##*/}" >>"$RESULTS/strikes"
    fi
done
true
