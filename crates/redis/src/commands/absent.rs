//! What Redis has and Harbor does not, so that the error can say why.

/// Each reason, and the commands to which it applies.
const ABSENT: [(&str, &str); 2] = [
    (
        "functions are not transactional memory, so Harbor does not have them. Use EVAL or EVALSHA",
        "fcall fcall_ro function",
    ),
    (
        "this is Harbor, which does not have bitmaps, HyperLogLogs, geospatial indexes or SORT",
        "bitcount bitfield bitfield_ro bitop bitpos getbit setbit pfadd pfcount pfmerge geoadd geodist geohash \
         geopos georadius georadius_ro georadiusbymember georadiusbymember_ro geosearch geosearchstore sort sort_ro",
    ),
];

/// It begins as Redis's own error does, since that is how clients find out what a server lacks.
pub fn explain(command: &[u8]) -> Option<String> {
    ABSENT.iter().find_map(|(reason, names)| {
        let name = names.split(' ').find(|name| command.eq_ignore_ascii_case(name.as_bytes()))?;
        Some(format!("ERR unknown command '{name}': {reason}"))
    })
}
