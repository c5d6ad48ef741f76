//! Times `set` and `get` of typed values, with the checks of 7147bca1 and with the two rules. See journal/typed-values.md.
//!
//! To run it, make it the `main.rs` of a new crate with the dependencies of `encoding/typed`. Link that folder as `src/new`, and
//! its copy from 7147bca1 as `src/old`. An argument picks rows, `BIG=1` adds a million items, and `NEW=1` skips the old code.

mod encoding {
    pub mod envelope {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Kind {
            String,
            Integer,
            Typed,
            Bytes,
            Other,
        }
        impl Kind {
            pub fn is_string(self) -> bool {
                true
            }
        }
    }
}
mod new;
mod old;
use serde::*;
use std::collections::*;
use std::hint::black_box;
use std::time::*;
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct S {
    id: u64,
    name: String,
    row: u32,
    price: i64,
    sold: bool,
    note: Option<u32>,
}
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct G {
    id: u64,
    name: String,
    row: u32,
    added: Option<u8>,
    price: i64,
    sold: bool,
    note: Option<u32>,
}
fn s(n: u64) -> S {
    S { id: n, name: format!("passenger {n}"), row: 7, price: -199, sold: true, note: Some(70000) }
}
fn best(mut f: impl FnMut() -> bool) -> String {
    let t = Instant::now();
    if !f() {
        return format!("refused in {:.1?}", t.elapsed());
    };
    let one = t.elapsed();
    let n = (1e-3 / one.as_secs_f64()).clamp(1.0, 2000.0) as u32;
    let b = if one.as_millis() > 300 {
        2
    } else if one.as_millis() > 5 {
        7
    } else {
        41
    };
    format!(
        "{:.2?}",
        (0..b)
            .map(|_| {
                let t = Instant::now();
                for _ in 0..n {
                    black_box(f());
                }
                t.elapsed() / n
            })
            .min()
            .unwrap()
    )
}
fn row<T: new::Storable, R: new::Storable>(name: &str, v: T) {
    if std::env::args().nth(1).is_some_and(|a| !name.contains(&a)) {
        return;
    }
    let (k, b) = new::encode(&v).unwrap();
    let o = std::env::var("NEW").is_err();
    if o {
        assert_eq!(old::encode(&v).unwrap(), (k, b.clone()));
    }
    println!(
        "| {name} | {} | {} | {} | {} | {} |",
        b.len(),
        best(|| o && old::encode(black_box(&v)).is_ok()),
        best(|| new::encode(black_box(&v)).is_ok()),
        best(|| o && old::decode::<R>(k, black_box(&b)).is_ok()),
        best(|| new::decode::<R>(k, black_box(&b)).is_ok())
    );
}
fn same<T: new::Storable>(name: &str, v: T) {
    row::<T, T>(name, v)
}
fn flags(n: u64) -> [bool; 20] {
    std::array::from_fn(|b| n >> b & 1 == 1)
}
fn main() {
    same("i64", -1234567i64);
    same("String 20", "x".repeat(20));
    same("Vec<u8> 100k", vec![77u8; 100000]);
    same("struct", s(1));
    row::<_, G>("struct, field added", s(1));
    same("struct with NaN", (s(1), f64::NAN));
    for n in [100, 10_000, 1_000_000] {
        if n > 10_000 && std::env::var("BIG").is_err() {
            break;
        }
        same(&format!("Vec {n}"), Vec::from_iter((0..n).map(s)));
        same(&format!("HashMap {n}"), HashMap::<_, _>::from_iter((0..n).map(|n| (n.to_string(), s(n)))));
        same(&format!("HashSet u64 {n}"), HashSet::<_>::from_iter(0..n));
        same(&format!("HashSet flags {n}"), HashSet::<_>::from_iter((0..n).map(flags)));
        row::<_, HashSet<G>>(&format!("HashSet, field added {n}"), HashSet::<_>::from_iter((0..n).map(s)));
        row::<_, HashSet<([bool; 20], BTreeSet<u8>)>>(
            &format!("too alike {n}"),
            Vec::from_iter((0..n).map(|n| (flags(n), [2u8, 1]))),
        );
        same(&format!("floats with NaN {n}"), Vec::from_iter((0..n).map(|n| (n as f64 - 0.5).sqrt())));
    }
}
