//! How keys and Rust values become the ids and bytes that the protocol stores.

pub(crate) mod age;
pub(crate) mod bytes;
pub(crate) mod database;
pub(crate) mod envelope;
pub(crate) mod fields;
pub(crate) mod json;
pub(crate) mod keys;
pub(crate) mod marker;
pub(crate) mod moment;
pub(crate) mod notes;
pub(crate) mod ordered;
pub(crate) mod typed;
pub(crate) mod value_type;
